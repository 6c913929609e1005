# B965: loading a large collection stops the feed and the standby for good

- **Status.** Fixed by H51. It is as old as they are.
- **Found by** outside testing of the standby.
- **Shows as** `the collection is damaged` on every run, after a `rewind` or `restore` whose load crossed the end of a commit.
- **Cause.** Such a collection is built under one of the cluster's own keys, so the archive has its pages and no head. The mirror was loaded with only the pages that a head named.
- **Fix.** The mirror is loaded with every live page. Archives of 0.5.0 have those too, so a follower that had stopped goes on.
- **Cost.** The mirror also holds the pages of loads that are under way.
- **Test.** `followers_pass_on_a_collection_whose_load_spans_several_commits`.
