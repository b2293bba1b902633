package io.freshet.bench.traffic;

/** One statement over a whole batch of shipments. Their cost tells them from all others, and no other commit touches them. */
public enum BatchChange {
    /** Most of the views that have a booked shipment show its weight, or add it up. */
    UPDATE("UPDATE %s SET weight_kg = weight_kg + 1"),
    DELETE("DELETE FROM %s");

    static final int LEAST_COST_CENTS = 100_000_000;

    private final String verb;

    BatchChange(String verb) {
        this.verb = verb;
    }

    public String sql(String table) {
        return verb.formatted(table) + " WHERE cost >= " + LEAST_COST_CENTS / 100;
    }
}
