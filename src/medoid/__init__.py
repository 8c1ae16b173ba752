"""Pick the k points that best represent a collection of embeddings."""
