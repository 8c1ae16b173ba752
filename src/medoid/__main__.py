"""`python -m medoid` is the `medoid` command."""

from medoid.cli.main import main

main()
