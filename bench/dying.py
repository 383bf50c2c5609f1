"""Nights whose workers keep dying. See journal/steady-deaths.md."""

import dataclasses
import math
import random

from nights import Night

STEADY, BURSTS, LIVES, MACHINE = "steady", "bursts", "lives", "machine"


@dataclasses.dataclass(frozen=True)
class Dying(Night):
    """Its times are shares of the clean run's."""

    death: str
    first: float
    life: float  # how long a worker lasts, on average
    burst: float  # the share of the workers that die together

    def __str__(self) -> str:
        return super().__str__() + {STEADY: f",{self.death},life:{self.life}", BURSTS: f",{self.death},life:{self.life},burst:{self.burst}",
                                    LIVES: f",life:{self.life}", MACHINE: f",{self.death},at:{self.first}"}[self.kind]

    def goal(self) -> float:
        return 1.25 if self.kind == MACHINE else 2.5

    def faults(self, clean: float) -> list[dict]:
        fault = {"on": {"event": "began"}, "at": f"{self.first * clean:.2f}s", "do": self.death, "count": math.ceil(self.burst * self.workers) or 1}
        if self.kind in (STEADY, BURSTS):
            fault |= {"every": f"{self.life * clean * fault['count'] / self.workers:.2f}s", "times": 1000}
        return [] if self.kind == LIVES or not clean else [fault]

    def flags(self, clean: float) -> list[str]:
        return ["--lifetime", f"{self.life * clean:.1f}s"] if self.kind == LIVES and clean else []


def draw(seed: int) -> Dying:
    rng = random.Random(seed)
    pick, kind = rng.choice, (STEADY, BURSTS, STEADY, BURSTS, LIVES, MACHINE)[seed % 6]
    workers = 32 if kind == MACHINE else pick([8, 12, 16, 24])
    life = rng.uniform(0.4, 0.9) if kind == LIVES else rng.uniform(0.9, 2)
    return Dying(seed, kind, workers, pick([rate for rate in (4, 8, 16, 24) if 64 <= rate * workers <= 200]), rng.uniform(9, 15), rng.random() < 0.5,
                 pick([0.03, 0.15, 0.15, 0.4]), pick(["inner", "inner", "left", "full", "right"]), pick(["auto", "auto", "auto", "lookup", "shuffle"]),
                 pick(["kill", "kill-silently", "kill-silently", "freeze"]), round(rng.uniform(0.05, 0.7 if kind == MACHINE else 0.4), 2), round(life, 2),
                 {BURSTS: pick([0.15, 0.25, 0.4]), MACHINE: 0.03}.get(kind, 0))


NIGHTS: list[Night] = [draw(seed) for seed in range(100, 124)]
