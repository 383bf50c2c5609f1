"""Runs a program's steps, beside a worker of the command. internal/python is the other side."""
