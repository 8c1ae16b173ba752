"""The data plane: collections, intake, sealing, snapshots and blobs."""
