# A daemon's setting failed a job's services

A job that started its own rendezvous and relay failed if `LOCKSTEP_METRICS` was set.

**Found by** an independent test of the operator's tools. `08eb69c1` has it too.

**Cause.** Both ran as the daemons' commands, took the variable, and wanted the same port.

**Fix.** A job's own services are the plain ones that any program's executable has, which read no settings.

**Test.** `test_a_job_s_own_services_take_none_of_a_daemon_s_settings`.
