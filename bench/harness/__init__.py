"""The peers that medoid is timed against."""
