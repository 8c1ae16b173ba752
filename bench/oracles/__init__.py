"""What medoid's answers are held against. Nothing here imports medoid."""
