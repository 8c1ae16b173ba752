"""A node's part in the imports and exports that the nodes carry out."""
