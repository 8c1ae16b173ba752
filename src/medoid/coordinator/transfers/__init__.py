"""Driving the imports and exports that the nodes carry out. No row passes through here."""
