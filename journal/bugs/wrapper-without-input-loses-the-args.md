# A wrapper without standard input lost a program's arguments

A Go program behind a wrapper that passes on no standard input ran with empty arguments and no `Check`, and committed with status 0.

**Found by.** An independent test of users' programs.

**How it showed.** The wrapper was `program "$@" & wait`, for which a shell reads from `/dev/null`. `docker run` without `-i` is alike. 08eb69c1 has it too.

**Cause.** The coordinator's arguments and the submitter's questions travel on standard input. An executable that got no question said nothing, and the submitter went on.

**Fix.** It now says that it was not asked, and what programs it has. The job is refused if it has arguments or a `Check`, and the message shows three wrappers that work. A job with neither runs as before.

**Rejected.** A flag or a variable holds only 128 KiB, and a container does not see a temporary file.

**Cost.** None.

**Test.** `TestAWrapperMustPassOnItsInputIfTheProgramNeedsThat`.
