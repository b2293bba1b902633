# Naming a failing row

An error is a row of the view, and must be the same in every build, or one run could not take over from another. Putting
the key into it would keep every key alive through every operator that can fail, and end the sharing and early aggregation
that Lumen depends on. So nothing is paid until a view fails, and then its query is run again with each row's origin.
