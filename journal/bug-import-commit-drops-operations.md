# A repeated commit of an import dropped its operations

**Found by** reading the Rust client. A developer (a model) reproduced it in Python, on a real node.

**Symptom.** An import's commit with extra operations had an unknown outcome, and the application called `commit()`. If the first attempt
had applied, it got `ERR ... with other operations`, which means "not applied". If not, the rows committed under that id without the operations and their conditions.

**Cause.** [An earlier fix](bug-repeated-commit-reported-as-not-applied.md) kept the id of the unknown outcome, but not its operations.

**Fix.** Both clients keep both. A caller who passes another id or other operations still gets the primary's answer about that commit.

**Test.** `import_commits_again_with_the_operations_of_its_unknown_outcome`, in both clients.

**Cost.** One copy of the operations.
