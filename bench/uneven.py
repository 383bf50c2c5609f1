"""Nights whose links differ. The clean run has even links of the same sum. See journal/unequal-links.md."""

import dataclasses
import random
import statistics

from nights import Night

TWO, THREE, SPREAD, TURNING = KINDS = "two", "three", "spread", "turning"


@dataclasses.dataclass(frozen=True)
class Uneven(Night):
    speeds: tuple[float, ...]  # by rank, as parts of the best
    turns: float  # when the links turn slow, as a share of the work. Zero is from the start

    def __str__(self) -> str:
        some = sorted(set(self.speeds))
        about = f"{some[0]:.2f}..1" if self.kind == SPREAD else "+".join(f"{self.speeds.count(speed)}x{speed:.2f}" for speed in some)
        return f"{super().__str__()},{about}" + f",at:{self.turns}" * (self.kind == TURNING)

    def goal(self) -> float:
        return 1.5

    def best_kbit(self) -> float:
        return 1000 * self.mbit / statistics.mean(self.speeds)

    def faults(self, clean: float) -> list[dict]:
        """Links that turn slow do so in the clean run too, at the same moment."""
        mean = statistics.mean(self.speeds)
        speeds = self.speeds if clean else [mean] * self.workers if self.turns else []
        turning = {"on": {"event": "began"}, "at": f"{self.turns * self.seconds * mean:.2f}s"}
        return [(turning if self.turns else {"on": {"event": "started", "rank": rank}})
                | {"do": "slow", "ranks": [rank], "rate": f"{speed * self.best_kbit():.0f}kbit"} for rank, speed in enumerate(speeds) if speed < 1]

    def flags(self, clean: float) -> list[str]:
        return ["--link-rate", f"{self.best_kbit():.0f}kbit"] if clean or self.turns else []


def draw(seed: int) -> Uneven:
    rng = random.Random(seed)
    pick, kind = rng.choice, KINDS[seed % len(KINDS)]
    workers, times = pick([8, 12, 16, 24]), pick([2, 3, 4, 6, 10, 16])
    if kind == SPREAD:
        speeds = [times ** (-rank / (workers - 1)) for rank in range(workers)]
    else:
        some = [1, 1 / times] if kind == TWO or kind == TURNING and pick([True, False]) else [1, times ** -0.5, 1 / times]
        speeds = some * 2 + rng.choices(some, [rng.random() for _ in some], k=workers - 2 * len(some))
    rng.shuffle(speeds)
    return Uneven(seed, kind, workers, pick([rate for rate in (4, 8, 16, 24) if 64 <= rate * workers <= 200]), rng.uniform(9, 20), rng.random() < 0.4,
                  pick([0.03, 0.15, 0.15, 0.4]), pick(["inner", "inner", "left", "full", "right"]), pick(["auto", "auto", "auto", "lookup", "shuffle"]),
                  tuple(speeds), round(rng.uniform(0.05, 0.4), 2) if kind == TURNING else 0)


NIGHTS: list[Night] = [draw(seed) for seed in range(200, 224)]
