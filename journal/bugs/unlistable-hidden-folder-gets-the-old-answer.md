# A hidden folder that could not be listed was no input

A Python job was reported as finished after a change of a file that its step opened in another user's hidden folder with mode 711.

**Found by.** An independent test of the newest fixes.

**Cause.** [Passing over barred hidden folders](barred-hidden-folder-still-refuses-a-program.md) assumed that a step cannot open what cannot be listed.

**Fix.** Only a folder that cannot be entered is passed over.

**Cost.** A program whose input has such a folder is refused, as by 08eb69c1, also if it only uses `r.read`. A glob that does not lead into the folder avoids that.

**Test.** `test_a_hidden_folder_that_can_be_entered_must_be_listed`.
