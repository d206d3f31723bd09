# Four suspects in the wallet's files

A model that read the code of 0.3.0 named these, and had not run them. All four were real.

| Suspect | What happened | Fix | Test |
|---|---|---|---|
| `lock_path` | A copy of a directory keeps a link to `state`, and had locks of its own. Two processes then wrote one state at once, and one could overwrite a spend that the other had saved | The locks lie beside the link's target | `two_directories_with_links_to_one_state_share_its_locks` |
| `ends_as_filed` | Any error in reading `history` counted as damage, so a passing one started a new history, or failed the save | Only a file that is missing, short or different does. After another error the entries stay in the state until the next save | `a_file_that_cannot_be_read_for_a_while_loses_no_entry_and_stops_no_save` |
| `check_spare` | A disk snapshot older than the lifetime was topped up and used. A newer state that was then put back gave way to its spare: 0.3.0 showed $1 of $101 | Already mended by [one ranking of copies](repair-undoes-newer-state.md). The same run shows $101 | `the_later_save_wins_unless_it_has_lost_what_an_earlier_one_can_follow` |
| `start_over` | `repair` dropped a search for other copies' deposits that was due | Already mended [with `repair`](repair-keeps-lost-tree.md), but with no test | `starting_over_keeps_a_search_that_is_due` |

The three new tests fail without their fixes.

**Cost.** A wallet whose `state` is a link gets a directory `locks` beside the target. Two directories that share a state still have a `history` each, of which only one can match it.
