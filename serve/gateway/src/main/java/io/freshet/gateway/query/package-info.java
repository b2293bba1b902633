/**
 * One-off SELECTs, over views, tables and the gateway's own relations.
 *
 * <p>A query is compiled once into its inputs, each with the filter that sits on it, and what is left. The filters go
 * to where the rows are: an index of the mirror, or a source. If only a projection is left, rows stream through it.
 * Anything else is gathered and computed by the dataflow engine, off the loop. All of a query's inputs are read at one
 * real moment, except tables that its own transaction is writing to. Compiled queries are immutable.
 */
@NullMarked
package io.freshet.gateway.query;

import org.jspecify.annotations.NullMarked;
