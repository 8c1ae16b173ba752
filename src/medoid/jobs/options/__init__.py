"""The stages that a request's options add to a select or a score."""
