# Is the code shorter?

**The aim** was that the code which existed at 1e89b94a should end 8,000 lines shorter. **It is missed:** that code is 1,023 lines shorter, and all that ships is 10,830 longer.

## The count

These are all lines, blank ones and comments too, of the Rust files under each crate's `src/`. They leave out `forge`, `sim`, `lab` and `testkit`, files and folders named `tests` or `model`, and a file's closing module of tests.
A file is *new* if its path is, and under half of its lines of over 30 characters occur anywhere in the old tree. So a moved file counts as old, and so does a feature that was added inside an old file. A file that was both moved and rewritten counts as new, which flatters the last column.

| Crates | 1e89b94a | 5cd83ad2 | Of which in new files | Change in old code |
|---|--:|--:|--:|--:|
| The wallet and its client | 45,877 | 45,761 | 3,959 | -4,075 |
| The gateway, `meter` and their plumbing | 29,322 | 33,335 | 2,510 | +1,503 |
| The store, `disk`, `shardmap` | 21,159 | 21,827 | 373 | +295 |
| `curve` to `scheme` | 16,036 | 17,133 | 793 | +304 |
| The ledger | 13,868 | 14,443 | 471 | +104 |
| `deploy`, `quietmeter` | 8,495 | 9,109 | 582 | +32 |
| `relay`, `mux`, `seal` | 7,231 | 8,853 | 925 | +697 |
| `billing`, `x402` | 0 | 1,863 | 1,863 | +0 |
| The rest | 7,398 | 7,892 | 377 | +117 |
| **All** | 149,386 | 160,216 | 11,853 | -1,023 |

The wallet's part comes from [retiring Groth16](importer.md).

## A search for more

The guess was that the store and the operator's commands still had much for old programs, or that nothing calls. Three searches found nothing worth a change.

| Search | Result |
|---|---|
| Mark each of the 1,070 public functions and constants of the store's crates, `disk`, `shardmap` and `deploy` as deprecated, and see which draw no warning in the whole workspace | None. Eleven are used only by tests, the simulator or the lab |
| Read the comments of those crates and of `quietmeter` that name an earlier release or format | They are about stored data, the replay of stored logs, or rolling from 1e89b94a. What only older programs needed had gone |
| Look for runs of six equal lines | Three within those crates, of six to ten lines each, and the signatures of one trait |

So the rest of the aim needs fewer features or fewer stored formats. The largest candidate is the importer, with the Groth16 statements and the Schnorr signer, which can go once no deployment has had that scheme within a lifetime.
