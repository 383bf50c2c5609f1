# A setting that resembled a session's variable got the old answer

A Python job was reported as finished after a change of a variable such as `FROM_SCRATCH`, `MISSING_TOKEN` or `columns`.

**Found by.** An independent test of users' programs.

**Cause.** The pattern for what is no setting ignored case, and took anything before `SCRATCH`, `NODE_NAME` and `_TOKEN`. 08eb69c1 compared no variable.

**Fix.** A machine's names must now be in their real case, and those two endings take only prefixes such as `LOCAL_` and `K8S_`. `LC_` takes only the locale's categories. Credentials have a pattern of their own, from which tokens of a text (`PAD_TOKEN`) and switches (`USE_PASSWORD`) are taken out.

**Rejected.** Telling a credential by the length of its value: passwords may be short. Any other name in `_TOKEN` is still a credential's, as the manual says.

**Cost.** A site's own `CLUSTER_SCRATCH` now counts, so a new value refuses a resume. That is [a known issue](scratch-variable-of-a-node-refuses-a-resume.md), and better than an old answer.

**Test.** `TestANameThatOnlyResemblesASessionsOrACredentialsIsASetting`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
