"""The medoid command and the launcher."""
