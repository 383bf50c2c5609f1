# Spare workers, and ranks bound on arrival

## The problem

The first all-to-all needs every rank, so a job waited for its slowest cold start. In the model of AWS one start in fifty takes
2 to 4 s, and a thousand workers always have one that takes nearly 4. Each death then cost another cold start.

## How many

Mean seconds until every rank has a worker, from 3,000 draws of the model's cold starts:

| Workers, spares included | No spares | With spares |
|--:|--:|---|
| 16 | 2.2 | 1.9 with 1 |
| 32 | 2.5 | 2.0 with 1 |
| 64 | 2.9 | **2.0 with 2** |
| 200 | 3.5 | **2.1 with 5** |
| 1,000 | 3.9 | 2.9 with 10, 2.1 with 20, **2.0 with 25**, 2.0 with 40 |

Spares count against the quota, so the ranks' shares grow. On ten seconds of work, one spare in 40 costs 0.25 s; one in 16 costs 0.7 s,
which is more than it saves. So a join has one in 40, from 64 workers, where there are cold starts. `run` has none: its program may count on its ranks.

Measured on one busy machine, with 200 workers, a tiny table and `--cloud aws`, in five alternating runs:

| | Last rank given out | The whole job |
|---|---|---|
| No spares | 3.2 to 4.0 s | 5.4 to 5.9 s, median 5.7 |
| 5 spares | 2.1 to 2.2 s | 4.2 to 4.4 s, median 4.25 |

## Which design

| Option | Verdict |
|---|---|
| Tickets name no rank, and launches are counted for the job as a whole | It would delete the launch state of each rank. But a lost launch, a throttled one and a backup would each need new rules, in jobs without spares too, and the lab could no longer aim a fault at a rank's worker while it starts. Not built |
| A spare is sent the vacant rank's ticket, and connects again | It needs the least of the coordinator, but a spare that is dead looks like a lost launch, which costs 5 s. Not built |
| **A ticket names a rank, and a worker that cannot have that one takes any other, or waits** | Won. A vacant rank always has its own launch on the way, so no rule about launches or the quota changed, and a job without spares runs as it did |

- **A spare gets its incarnation when it gets its rank.** That in its ticket may be lower than the dead holder's. The welcome carries a new ticket, for later hellos.
- **A spare cannot connect twice.** It ends with its connection and another is launched, so a takeover need not know of spares. The price: if
  the welcome of a worker that took another rank is lost, that rank is vacant again after 2.5 s.
- **Backups stay**, since small jobs have no spares. None is launched while a spare waits.
- **Spares age with the holders.** One is replaced at half of its life, or when it might not last the next round.

## What is left open

None of these breaks a promise. The first two cost time only: a job never waits for a spare, and a vacant rank gets a launch of its own.

- A launch for a spare was not repeated. [It now is](bugs/lost-launch-of-a-spare.md).
- A frozen spare looks healthy, since it sends nothing. If it is given a rank, that costs the 3 s in which a frozen holder is found.
- A resumed job must have as many ranks as before, since they are part of the job. The same `--workers`, or `auto`, gives it those, whatever `--spares` and the platform are.
