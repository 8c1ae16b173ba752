"""What coordinators and nodes say to each other, and the calling side that both share."""
