"""Reaches files as the command does: their URLs, AWS's settings, and pyarrow's file systems."""
