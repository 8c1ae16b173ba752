"""Keeping a catalog that has been replaced from taking writes, by way of the recovery location."""
