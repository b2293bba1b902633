package io.freshet.mysql.table;

/** A value that Freshet's type can't hold. The message is a clause that can follow "a value that". */
final class Unheld extends Exception {
    private static final long serialVersionUID = 1;

    private final byte[] stored;

    /** @param stored tells it from the column's other such values, as a key must */
    Unheld(String reason, byte[] stored) {
        super(reason, null, false, false);
        this.stored = stored;
    }

    byte[] stored() {
        return stored;
    }
}
