"""The small kinds of job that count, describe or look up rows."""
