"""The "match" job."""
