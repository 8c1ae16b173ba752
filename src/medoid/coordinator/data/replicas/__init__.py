"""Where a file's copies lie, and how a coordinator writes and reads them."""
