# A Python job that failed for its `--hang-timeout` could not be resumed with a longer one

**How it showed.** An independent review followed the message's advice, and was refused: it was another job.

**Cause.** The timeout travelled in the program's arguments, which identify the job.

**Fix.** It is a setting of the run, as `--memory` is: `Job.HangTimeout`, which the step gets from `Round.HangTimeout`.

**Test.** `test_a_job_resumes_with_another_hang_timeout` in the Python package.

**Cost.** The settings that a worker is told have one more member.
