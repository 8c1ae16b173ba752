# A COCO file deleted the rows that had its boxes' IDs

- **Found by** a tester of files and annotations (a model).
- **Showed** as ten rows gone that the file did not mean, with exit 0.
- **Cause.** Of a document's lists, that with the longest vector was taken, also where no vectors are read. A box has four numbers.
- **Fix.** Without vectors there is no choice. A document must have one list of objects, and beside it none that may be IDs: integers, objects with an ID, or a name such as `image_ids`.
- **A wrong guess.** The first form counted nested lists by their names too, and would have refused pandas' `orient="table"` for its `schema.primaryKey`.
- **Test.** `test_boxes_are_not_taken_for_their_pictures` in `tests/readers/test_meant_ids.py`.
- **Cost.** A document of rows with vectors and a second list of objects is no longer taken as a list of IDs, or as metadata.
