# Where the time goes at full size

**The question, written before the machines were borrowed.** The main job has not run on 1,000 workers in real time since seals and dealing came. How long does it take beside
what the hardware allows, with and without deaths, and against 0.1.0? Is the rest work, the tail, or waiting? One machine cannot tell: the job has 316 GB of input, and the model
gives each worker a sixty-fourth of its bytes.

**Why 126 machines of 8 cores.** On 64, the machines' own network and the store took all of the cores, so a run said little about Lockstep. With 8 workers to a machine, links that are held to 100 Mbit/s
leave the machines room. The limit is then exact, as it would be on functions, and what the job takes beyond it is ours.
