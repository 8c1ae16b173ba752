"""How the nodes of one box share its cores and memory."""
