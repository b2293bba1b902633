package io.freshet.checker.model;

/**
 * What one shelf of a table of parcels holds. Only one client writes to a shelf, and each of its transactions gives every row a new ticket,
 * or deletes them all. So any row names the transaction that wrote it, and a count shows whether all of that one is there.
 *
 * @param size the parcels are numbered from 1 to this
 */
public record Lot(long ticket, int size) {
    public static final Lot EMPTY = new Lot(0, 0);

    public long sumOfNumbers() {
        return (long) size * (size + 1) / 2;
    }
}
