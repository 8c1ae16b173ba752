"""The messages of the public HTTP API, shared by the coordinator and the client."""
