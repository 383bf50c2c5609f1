"""Delta, Iceberg and pyarrow's datasets: each as a list of files for the command, and the first two as the target of a commit."""
