"""The brief's size on real machines, from the install to the table of figures."""
