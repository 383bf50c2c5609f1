# After an edit of a Python program's module, the old answer was reported as the new job's

**How it showed.** An independent review edited a module in a folder with no `__init__.py`, one that `import_module` loads, one that is imported after a byte
order mark, and a package's data file. Each time the command said that the job was already finished.

**Cause.** Only what a plain import statement named was carried with the job. Workers read the rest from the disk, and it was no part of the job.

**Fix.** Those modules are carried too, and so are those after a joined line. What may be loaded but should not travel is pinned by its hash: a package's data
and compiled modules, the modules beside a program that computes the names of its imports, and those in the folders that it adds to `sys.path`. An edit of one
makes another job, and an audit hook keeps a step from opening one that has changed.

The source is searched, not run. A folder on `sys.path` whose name is not in the source counts as installed packages do, which are not compared.

**Test.** `test_an_edit_makes_another_job` and `test_a_running_job_does_not_see_an_edit` in python/tests/test_source.py.

**Review.** This fix first [pinned far too much](python-source-pins-the-machine.md).

**Cost.** A program that computes its imports is another job after an edit of any module beside it. One that keeps a changing file inside a package is too.
