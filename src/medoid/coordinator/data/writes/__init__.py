"""A write's way from its request to a sealed segment."""
