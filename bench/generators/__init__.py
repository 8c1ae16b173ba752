"""Data: seeded streams of any size, traps and real embeddings."""
