# Parquet files that were appended to one another were read in part

- **Found by** reading the code (a lead with no script).
- **Showed** as one part's rows, with exit 0, if the parts compressed well.
- **Cause.** Only the last footer is read. A file was searched for a seam only if it was larger than that footer's rows uncompressed.
- **Fix.** Arrow is asked to read the last column chunk from a blank file, which notes where that read would end. The bytes that this leaves unexplained
  are indexes or earlier files, so the last file starts within that many bytes of the start, and only those are searched. A first part that was cut short is found too.
  A Parquet file in a cell could lie in those bytes too, and its sound host was refused. So a start counts only if, counted from there, the last chunk's first row can be read.
- **Test.** `tests/readers/test_kept.py`. By hand: all 64 pairs of 8 files from pyarrow, polars and DuckDB were refused, and 32,000 damaged footers ended no process.
- **Cost.** A file with indexes has as many bytes read again.
- **Tried.** Asking Arrow for the columns' offsets, which ends the process on some damaged footers.
- **Since.** A Parquet file within a cell is no longer told from an appended one ([what-files-hold](../what-files-hold.md)).
