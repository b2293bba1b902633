package io.freshet.sql.bound;

import io.freshet.plan.Catalog;
import java.util.function.LongSupplier;

/**
 * What a statement's names are looked up in.
 *
 * @param newIds draws the id of each table and view that a statement creates
 */
public record Environment(Catalog catalog, SystemObjects system, LongSupplier newIds) {}
