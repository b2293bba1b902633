package io.freshet.bench.data;

import static io.freshet.bench.data.Dice.DAY;
import static io.freshet.bench.data.Dice.HOUR;

/** The contents of Lumen's tables: about ten million rows at scale 1. */
public final class LumenData extends Dataset {
    /** When the first rows are current, as {@link Format#TIMESTAMP} counts. */
    public static final int START_TIME = 150 * DAY;

    private static final Weights ORDER_STATUSES = Weights.of(5, 30, 63, 2);
    /** Closed orders are wholly delivered. With these for the rest, the statuses come to 8%, 4%, 18% and 70%. */
    private static final Weights STATUSES_UNLESS_CLOSED = Weights.of(8, 4, 18, 7);

    private final Links shipmentsOfOrders = new Links();
    private final Links incidentsOfShipments = new Links();
    private final Dice dice;

    /** The orders in the even slots below this are never deleted. */
    private int keptOrders;

    private LumenData(Dice dice) {
        super(Workload.LUMEN);
        this.dice = dice;
    }

    public static LumenData generate(long seed, double scale) {
        int customers = scaled(400_000, scale, 50);
        int carriers = scaled(5000, scale, Dice.NAMED_CARRIERS + 5);
        LumenData data = new LumenData(new Dice(seed, customers, carriers));
        data.addDepots();
        data.addCustomers(customers);
        data.addCarriers(carriers);
        data.addTrucks(scaled(200_000, scale, 4 * carriers), carriers);
        data.addOrders(scaled(4_000_000, scale, 500));
        return data;
    }

    public Links shipmentsOfOrders() {
        return shipmentsOfOrders;
    }

    public Links incidentsOfShipments() {
        return incidentsOfShipments;
    }

    public Dice dice() {
        return dice;
    }

    /** Adds an order and returns its slot. */
    public int addOrder(int status, int placedAt) {
        Rows orders = rows(Table.ORDERS);
        int customer = dice.customer();
        int region = rows(Table.CUSTOMERS).get(customer - 1, Column.CUSTOMER_REGION);
        return orders.add(orders.nextId(), customer, region, status, dice.between(1, 5), dice.amount(), placedAt);
    }

    /** Adds a shipment to the order in a slot, and returns its own slot. */
    public int addShipment(int order, int status) {
        Rows shipments = rows(Table.SHIPMENTS);
        int slot = shipments.add(drawShipment(dice, shipments.nextId(), order, status));
        shipmentsOfOrders.link(order, slot);
        return slot;
    }

    /** Whether the order in a slot may have shipments of a {@link Batch}. */
    public boolean isKept(int order) {
        return order < keptOrders && order % 2 == 0;
    }

    void keepEveryOtherOrder() {
        keptOrders = rows(Table.ORDERS).slots();
    }

    int drawKeptOrder(Dice from) {
        return from.between(0, keptOrders - 1) / 2 * 2;
    }

    /** A row for the order in a slot. It changes nothing but the dice. */
    int[] drawShipment(Dice from, int id, int order, int status) {
        Rows orders = rows(Table.ORDERS);
        int carrier = from.carrier();
        int destination = from.depot();
        int promisedAt = orders.get(order, Column.ORDER_PLACED_AT) + from.between(DAY, 4 * DAY);
        int eta = from.eta(promisedAt);
        return new int[] {
            id,
            orders.get(order, Column.ORDER_ID),
            carrier,
            status == Status.BOOKED ? Format.NULL : from.truck(carrier),
            from.depot(),
            destination,
            Dice.regionOf(destination),
            status,
            from.between(1, Dice.MAX_WEIGHT_KG),
            from.between(5_00, 900_00),
            promisedAt,
            eta,
            status == Status.DELIVERED ? from.deliveredAt(eta) : Format.NULL
        };
    }

    /** Adds an incident to the shipment in a slot, and returns its own slot. */
    public int addIncident(int shipment, boolean resolved, int openedAt) {
        Rows incidents = rows(Table.INCIDENTS);
        int shipmentId = rows(Table.SHIPMENTS).get(shipment, Column.SHIPMENT_ID);
        int slot = incidents.add(
                incidents.nextId(), shipmentId, dice.between(0, 4), dice.between(1, 5), resolved ? 1 : 0, openedAt);
        incidentsOfShipments.link(shipment, slot);
        return slot;
    }

    /** Adds an active carrier and returns its slot. */
    public int addCarrier() {
        Rows carriers = rows(Table.CARRIERS);
        int id = carriers.nextId();
        return carriers.add(id, id, dice.between(0, 3), 0, dice.between(1, 5));
    }

    private void addDepots() {
        for (int id = 1; id <= Dice.DEPOTS; id++) {
            rows(Table.DEPOTS).add(id, id, Dice.regionOf(id));
        }
    }

    private void addCustomers(int count) {
        for (int id = 1; id <= count; id++) {
            rows(Table.CUSTOMERS).add(id, id, dice.tier(), dice.between(0, Dice.REGIONS - 1));
        }
    }

    private void addCarriers(int count) {
        for (int id = 1; id <= count; id++) {
            addCarrier();
            for (int region = 0; region < Dice.REGIONS; region++) {
                rows(Table.CAPACITY).add(id, region, dice.freeKg());
            }
        }
        for (int i = 0; i < Math.max(1, count / 100); i++) {
            rows(Table.CARRIERS).set(dice.between(Dice.NAMED_CARRIERS, count - 1), Column.CARRIER_STATUS, 1);
        }
    }

    /** Every carrier gets one truck, and the rest are drawn so that the hot carrier still has its share of all. */
    private void addTrucks(int count, int carriers) {
        double hotShareOfRest = Dice.HOT_SHARE * count / (count - carriers);
        for (int id = 1; id <= count; id++) {
            int carrier = id <= carriers ? id : dice.carrier(hotShareOfRest);
            int depot = dice.depot();
            dice.addToFleet(carrier, id);
            rows(Table.TRUCKS)
                    .add(
                            id,
                            carrier,
                            depot,
                            Dice.regionOf(depot),
                            dice.truckStatus(),
                            dice.between(3000, 24_000),
                            dice.between(0, 100),
                            START_TIME - dice.between(1, HOUR));
        }
    }

    private void addOrders(int count) {
        for (int i = 0; i < count; i++) {
            int status = ORDER_STATUSES.draw(dice.random());
            int placedAt = START_TIME - dice.between(0, status == Status.CLOSED ? 30 * DAY : 2 * DAY);
            int order = addOrder(status, placedAt);
            for (int left = dice.shipmentsPerOrder(); left > 0; left--) {
                int progress = status == Status.CLOSED ? Status.DELIVERED : STATUSES_UNLESS_CLOSED.draw(dice.random());
                int shipment = addShipment(order, progress);
                if (dice.chance(0.08)) {
                    // 30% of shipments are open, so two thirds of their incidents are a fifth of all.
                    boolean resolved = progress == Status.DELIVERED || dice.chance(1.0 / 3);
                    addIncident(shipment, resolved, dice.between(placedAt, START_TIME));
                }
            }
        }
    }
}
