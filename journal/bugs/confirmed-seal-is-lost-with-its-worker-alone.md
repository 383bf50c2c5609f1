# A confirmed seal was lost with its worker alone

`Seal`'s channel had nil while the worker was cut off from the coordinator, and the plan never got that seal.

**Found by** an independent check of the promises. The engine does such work again, so only a program that acted on the nil was harmed.

**Cause.** The nil meant that the seal had been written to a socket. Nothing acknowledged it.

**Fix.** The coordinator sends a receipt with the count of that worker's seals, and the channel gets nil then. If the attempt ends first, it gets an error. A new coordinator sends no receipt before it has opened the round, since until then it may drop the seals of a worker that proves to have been replaced.

**A first design** had a receipt for every seal. A worker sends all its seals again on each connection, and 1,024 queued messages reset that connection. So a worker gets at most 64 receipts in a tick, and one more covers the rest.

**Cost.** One small message for each seal. The step's end does not wait for receipts, since its checkpoint follows the seals on the same connection. The engine waits for the receipt of an output's last seal, which comes before the order that it needs anyway. A join of 8M rows on four workers took 4.0 to 4.4 s with receipts and 4.0 to 4.8 s without, in four turns, with the same 94 writes.

**Tests.** `TestASealsChannelHasNilOnlyOnceTheCoordinatorHasIt` in `internal/worker`; `TestASealIsConfirmedOnEachConnectionOnceTheRoundIsOpen` and `TestABurstOfSealsGetsFewReceipts` in `internal/coordinator/machine`.
