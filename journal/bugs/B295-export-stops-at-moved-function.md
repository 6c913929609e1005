# B295: export failed when a function moved to another library

- **Found by** outside testing of the tools.
- **Showed as** exit 1, with `ERR Function f0 already exists`.
- **Cause.** Libraries were replaced in the order of their names, and a server refuses a function that another library still has.
- **Fix.** Refused libraries are tried again while any load succeeds. Those that exchange functions are deleted and then loaded, and put back if that fails too. A transaction was suggested, but Tenure's takes no `FUNCTION`, and Valkey's would keep the deletes if a load failed.
- **Tests.** `an_export_follows_functions_from_library_to_library`, to Valkey and to Tenure.
- **Cost.** Libraries that exchange functions are absent for a few round trips.
