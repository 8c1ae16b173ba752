"""Data: seeded streams of any size, planted instances and real embeddings."""
