"""The stages of a select up to its "root": a file for each route, and `route` to choose among them."""
