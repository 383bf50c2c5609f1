"""Turns a call's tables into the command's arguments, and commits a job's files to a table."""
