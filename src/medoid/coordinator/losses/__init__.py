"""Files of which no copy is left: finding them, making again what can be, and giving up the rest."""
