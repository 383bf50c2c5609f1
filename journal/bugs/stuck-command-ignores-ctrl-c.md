# Ctrl-C did not end a command whose lab or terminal was stuck

**How it showed.** A review stopped the lab's supervisor with SIGSTOP, and interrupted the command 5 s later. It was still there after 50 s.

**Cause.** Before it closed the lab, the command waited for the lab to answer its request for another coordinator. And nothing but a second Ctrl-C ended a call
that cannot be cancelled, such as a write to a terminal that takes no more.

**Fix.** A job that has ended waits a second for such answers, and closing a lab wakes its supervisor. That run now ends in 4 s, with its report. Any command
that is still there 40 s after an interrupt exits as after a second Ctrl-C, with status 130.

**Test.** `TestAnInterruptEndsAJobWhoseSiteNoLongerAnswers`, and `TestOneCtrlCEndsACommandThatIsStuckInACall` in test/cli.

**Second fix.** A command that ended in that way left `--report` empty. It now writes a first report at the interrupt itself, which says that it has failed and cannot tell whether its job has.
An orderly end replaces that. The first try wrote it 2 s before the exit, which would have missed a second Ctrl-C and a scheduler's SIGKILL. The test is `TestACommandThatIsStuckInACallLeavesAReport`.

**Cost.** One more write of the report after an interrupt.
