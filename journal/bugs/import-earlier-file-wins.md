# In one import the earlier file won, if another write fell between its parts

- **Found by** a model testing the clients (`import-earlier-file-wins`) and one testing storage (`import-part-lost`).
- **Showed** as rows in a version that the import itself had replaced.
- **Cause.** The highest part won only within an unbroken run of one import's stored versions, and versions that were replaced within an epoch, or
  pruned, were not stored.
- **Fix.** A part's row is void if it or a higher part of its import has written that ID, whatever came between. A highest part that is replaced within its
  epoch leaves a tombstone with its origin. Nothing is pruned while an import is unfinished or has parts to seal. So a write in between stands: it
  follows the import's write of that ID. `import-part-lost` demands a part of the import there, and still exits 1; its outcome is now the plain
  insert, wherever the seals fall.
- **Test.** `tests/data/test_room.py`, and the model in `tests/storage/test_versions.py`.
- **Cost.** Old versions stay until a collection's imports are finished or abandoned.
- **Tried.** Letting the lower part bring the higher one back would satisfy both scripts, but would undo an acknowledged delete with older data. It
  was not built.
