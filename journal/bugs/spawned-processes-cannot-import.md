# A Python step could not give its functions to processes that were not forked

**How it showed.** An independent review used a pool with `forkserver`. Its processes died on `No module named '__program__'`, and the step hung.

**Cause.** The job's modules existed only in the loader of the step's own process.

**Fix.** A new Python inherits `sys.path`, so a zip file in memory goes there. For each of the job's modules it has a stand-in that installs the same loader. So such a process also runs the submitted source, and not what the disk holds now.

**Test.** `test_a_new_python_process_imports_the_source_that_was_submitted`.

**Cost.** The source is held in memory once more.

**Review.** A Python that was built without `os.memfd_create` could run no step at all. It now uses a temporary file, and the test has such a Python.
