"""The process that a node starts to read an import's files."""

from medoid.cli.no_pandas import keep_pandas_out

if __name__ == "__main__":
    keep_pandas_out()
    import medoid.node.transfers.examining  # before it lowers its priority
    import medoid.node.transfers.parts  # noqa: F401
    from medoid.node.transfers.reading_process import serve_calls

    serve_calls()
