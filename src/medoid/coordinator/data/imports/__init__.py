"""Imports: writes in numbered parts, which can be resumed."""
