"""The "dedup" job: journal/dedup.md has the method."""
