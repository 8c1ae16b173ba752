# Importers of a new annotation refused each other

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** 9 of 12 that started together ended in "exists already".

**Cause.** The loser of the race to create it joined in only for a collection.

**Fix.** It joins an annotation too, after the same check of its parent as for one that was there before.

**Test.** `test_an_importer_joins_the_annotation_that_another_has_just_made`.
