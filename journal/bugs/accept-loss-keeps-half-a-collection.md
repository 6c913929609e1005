# `accept-loss` kept a collection that had lost pages

- **Found by** the simulator's long set: seed 81002651 at `a1a5019`, with flipped bits in a pool of one copy.
- **Showed as** a pool that `check` still called damaged after the loss had been accepted. Commands that needed a lost page went on failing.
- **Cause.** The command keeps each record that can be read whole. A collection is many records.
- **Fix.** It now verifies each head, with the code that `check` uses. It drops those that fail, and every page that no whole collection owns, which also frees the pages of a head that was lost.
  Dropping only the heads whose own pages were seen to be unreadable would have been quicker, but a lost index page leaves no sign of whose records it listed.
- **Test.** `check_finds_a_collection_that_lacks_a_page_and_accepting_a_loss_drops_it_whole`, which was seen to fail without the fix.
