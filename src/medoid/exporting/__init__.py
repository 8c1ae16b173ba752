"""Writing an export's files, for clients and nodes alike."""
