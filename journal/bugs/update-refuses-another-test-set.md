# An update was refused for every test set but the first

- **Found by** a tester of purges (a model).
- **Showed** as exit 2, "is not linked", also after `collection link`.
- **Cause.** An annotation had one link, and the update demanded that very one.
- **Fix.** The update's commit adds the link. See [purge-takes-entries-of-another-test-set.md](purge-takes-entries-of-another-test-set.md).
- **Test.** tests/data/test_links.py: `test_an_update_against_another_set_ends_the_link_at_its_epoch`.
- **Cost.** It is still refused while an upgrade is unfinished.
