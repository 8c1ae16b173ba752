"""The process that a node starts to read an import's files."""

from medoid.cli.no_pandas import keep_pandas_out

if __name__ == "__main__":
    keep_pandas_out()
    from medoid.node.transfers.reading_process import serve_calls

    serve_calls()
