# Format 6: a second gate

Some fixes need records that 0.5.0 would misread, such as an import's plan. The [rules of format 5](format-5.md) apply to them.

| Option | Verdict |
|---|---|
| Raise the one gate to 6 | During a rolling upgrade from 0.5.0, annotations, verdicts and hourly backups would stop, and seals would go back to format 4 |
| Stop rolling from 0.4.0, and drop the old gate | Less code, but it takes a promise away |
| **Each question names its release** | Chosen. The least release rises to the lowest that any process states, so a cluster may pass 5 and 6 apart or together |

0.5.0 stands for steward before it reads any record, so one stray old coordinator could have held the seat and done nothing. Format 5 had solved that with a new key for the seat.
A third key would again give a mixed cluster two stewards, so a coordinator now takes the seat from a holder whose announced release is shut out.

**Wrong guess:** that the claim's own format could tell its release. The tests' stand-in steward claims in format 1, and was thrown out.

A reader of the changed tests (a model) saw that they no longer showed 0.4.0 shut out by gate 5 alone. That test now runs for both gates.

The format has no golden data yet, since it is frozen only with its release.
