# Giving files one schema killed workers

A file of categories that had to become plain text was converted all at once, which killed three workers for their memory and failed the job.

**Found by** an independent test of the fixes to users' programs: 10 million rows took 40 MB in the step, and 1.4 GB as text. `08eb69c1` committed that job.

**Cause.** [The rewrite](polars-cannot-read-a-programs-output.md) assumed that a table which had fitted in the step would fit again.

**Fix.** A file is read, converted, compared and written in pieces of about 16 MB, counted as if no column had a dictionary. Row groups would not do as pieces: one has up to a million rows, of any width.

**Cost.** A converted file has smaller row groups. The file and its replacement are still both in memory, compressed.

**Tests.** `test_a_file_is_rewritten_though_its_categories_would_not_fit_in_memory_as_text`, `test_a_file_that_is_rewritten_in_pieces_keeps_its_labels_lists_and_order_of_categories`.
