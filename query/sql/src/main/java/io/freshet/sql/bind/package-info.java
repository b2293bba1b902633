/**
 * Resolves a statement's names and types by PostgreSQL's rules, with its SQLSTATEs, and builds relational trees from
 * its queries. Operators, functions and casts are {@code Resolver}'s business. A {@code Context} and the binders made
 * from it serve one statement on one thread.
 */
@NullMarked
package io.freshet.sql.bind;

import org.jspecify.annotations.NullMarked;
