package io.freshet.bench.data;

/** The values that stand for the statuses of orders and shipments. */
public final class Status {
    public static final int PLACED = 0;
    public static final int CONFIRMED = 1;
    public static final int CLOSED = 2;
    public static final int CANCELLED = 3;
    static final Format OF_ORDER = Format.oneOf("placed", "confirmed", "closed", "cancelled");

    public static final int BOOKED = 0;
    public static final int PICKED_UP = 1;
    public static final int IN_TRANSIT = 2;
    public static final int DELIVERED = 3;
    static final Format OF_SHIPMENT = Format.oneOf("booked", "picked_up", "in_transit", "delivered");

    private Status() {}
}
