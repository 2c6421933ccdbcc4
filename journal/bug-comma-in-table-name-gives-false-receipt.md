# A comma in a table name gave another table a receipt

- **Found by:** an independent tester (a model). After `154fe1c` had imported into `a`, `c` and `x,y` together, the first import of the file of `a` into `c` was refused.
- **Cause:** such a receipt separates its names with commas, and every possible split counted.
- **Fix:** splits into existing tables take precedence. If there is none, all still count, as a refusal is safer than a second application.
- **Test:** `existing_tables_decide_the_split_of_names_with_commas`.
