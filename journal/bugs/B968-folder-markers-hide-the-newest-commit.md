# B968: a copied archive with objects for its folders cannot be read

- **Status.** Fixed. It is as old as the archive.
- **Found by** trying other stores' reported troubles.
- **Shows as** an error that names a missing commit which never existed, once a tool has copied the bucket and made an empty object for each folder.
- **Cause.** A listing has the folder's own object, whose last slash the library drops. So the folder `604` passed for commit 604 within it.
- **Fix.** `Bucket::list` keeps only what lies under the folder. It costs nothing.
- **Test.** `a_listing_that_is_cut_is_asked_for_again_and_lacks_the_folders_own_object`.
