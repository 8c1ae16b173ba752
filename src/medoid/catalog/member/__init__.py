"""What any process may know of etcd's members: their addresses, their roster, and what they must hold."""
