# If a worker died at the start, no worker recorded that the mesh was complete.

**How it showed.** In `workers-killed-in-every-phase-in-the-cloud`, the fault that waits for `meshed` was never injected.

**Cause.** A worker watched for its routes only during round 1. That used to wait for them. A join's now ends without a rank whose successor is still in its cold start.
The report's `mesh_seconds` comes from the same watch.

**Fix.** The watch goes on after the round.
