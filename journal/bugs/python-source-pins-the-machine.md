# A Python program that touched sys.path had whole folders of the machine hashed as its source

**How it showed.** An independent review of [the fix for edited modules](edited-module-not-noticed.md) wrote a program of four lines, with `sys.path.insert`,
`"/".join` and the path of a tool. Its source was still being read after 20 s. A program that named a folder of tables with one script in it had those tables
hashed, and was another job whenever anything there changed.

**Cause.** Any string that named a directory, `"/"` too, was taken for a place of modules, and any word in a string for a package there. All files of such a
package were pinned, and the strings in those led further.

**Fix.** Only the strings of modules that travel count, and the top of the file system is no place of modules. Words count only if the program computes its
imports, and away from the program only if they name a module or a package with an `__init__.py`. Only such a package's data is pinned.

**Test.** `TestAProgramPinsWhatItMayLoadAndNotAllThatItsStringsName` and `TestASlashInAProgramIsNoFolderOfModules` in internal/python.

**Review.** A pinned module that imports its neighbours by computed names then left those unpinned, so an edit to one went unnoticed. The words in such a module count again, though
its folders do not. The first test has that case.

**Cost.** Data in a folder with no `__init__.py` is no part of the program, and is named with `# lockstep-input:` if it matters. A folder that only a pinned
module adds to `sys.path` counts as installed packages do.
