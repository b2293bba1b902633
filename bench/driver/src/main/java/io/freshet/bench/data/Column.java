package io.freshet.bench.data;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The columns of every {@link Table}. Each is named after its table, in the singular, and its SQL name. */
@SuppressWarnings("ImmutableEnumChecker") // Formats are stateless.
public enum Column {
    CUSTOMER_ID(Table.CUSTOMERS, 0, Format.INTEGER),
    CUSTOMER_NAME(Table.CUSTOMERS, 1, Format.numbered("Customer")),
    CUSTOMER_TIER(Table.CUSTOMERS, 2, Format.oneOf("standard", "silver", "gold")),
    CUSTOMER_REGION(Table.CUSTOMERS, 3, Format.REGION),

    ORDER_ID(Table.ORDERS, 0, Format.INTEGER),
    ORDER_CUSTOMER_ID(Table.ORDERS, 1, Format.INTEGER),
    ORDER_REGION(Table.ORDERS, 2, Format.REGION),
    ORDER_STATUS(Table.ORDERS, 3, Status.OF_ORDER),
    ORDER_PRIORITY(Table.ORDERS, 4, Format.INTEGER),
    ORDER_AMOUNT(Table.ORDERS, 5, Format.MONEY),
    ORDER_PLACED_AT(Table.ORDERS, 6, Format.TIMESTAMP),

    DEPOT_ID(Table.DEPOTS, 0, Format.INTEGER),
    DEPOT_NAME(Table.DEPOTS, 1, Format.numbered("Depot")),
    DEPOT_REGION(Table.DEPOTS, 2, Format.REGION),

    SHIPMENT_ID(Table.SHIPMENTS, 0, Format.INTEGER),
    SHIPMENT_ORDER_ID(Table.SHIPMENTS, 1, Format.INTEGER),
    SHIPMENT_CARRIER_ID(Table.SHIPMENTS, 2, Format.INTEGER),
    SHIPMENT_TRUCK_ID(Table.SHIPMENTS, 3, Format.INTEGER),
    SHIPMENT_ORIGIN_DEPOT(Table.SHIPMENTS, 4, Format.INTEGER),
    SHIPMENT_DEST_DEPOT(Table.SHIPMENTS, 5, Format.INTEGER),
    SHIPMENT_REGION(Table.SHIPMENTS, 6, Format.REGION),
    SHIPMENT_STATUS(Table.SHIPMENTS, 7, Status.OF_SHIPMENT),
    SHIPMENT_WEIGHT_KG(Table.SHIPMENTS, 8, Format.INTEGER),
    SHIPMENT_COST(Table.SHIPMENTS, 9, Format.MONEY),
    SHIPMENT_PROMISED_AT(Table.SHIPMENTS, 10, Format.TIMESTAMP),
    SHIPMENT_ETA(Table.SHIPMENTS, 11, Format.TIMESTAMP),
    SHIPMENT_DELIVERED_AT(Table.SHIPMENTS, 12, Format.TIMESTAMP),

    INCIDENT_ID(Table.INCIDENTS, 0, Format.INTEGER),
    INCIDENT_SHIPMENT_ID(Table.INCIDENTS, 1, Format.INTEGER),
    INCIDENT_KIND(Table.INCIDENTS, 2, Format.oneOf("damage", "delay", "customs", "address", "theft")),
    INCIDENT_SEVERITY(Table.INCIDENTS, 3, Format.INTEGER),
    INCIDENT_RESOLVED(Table.INCIDENTS, 4, Format.BOOLEAN),
    INCIDENT_OPENED_AT(Table.INCIDENTS, 5, Format.TIMESTAMP),

    CARRIER_ID(Table.CARRIERS, 0, Format.INTEGER),
    CARRIER_NAME(Table.CARRIERS, 1, Format.numbered("Carrier")),
    CARRIER_SERVICE(Table.CARRIERS, 2, Format.oneOf("parcel", "pallet", "full_load", "chilled")),
    CARRIER_STATUS(Table.CARRIERS, 3, Format.oneOf("active", "suspended")),
    CARRIER_RATING(Table.CARRIERS, 4, Format.INTEGER),

    TRUCK_ID(Table.TRUCKS, 0, Format.INTEGER),
    TRUCK_CARRIER_ID(Table.TRUCKS, 1, Format.INTEGER),
    TRUCK_DEPOT_ID(Table.TRUCKS, 2, Format.INTEGER),
    TRUCK_REGION(Table.TRUCKS, 3, Format.REGION),
    TRUCK_STATUS(Table.TRUCKS, 4, Format.oneOf("idle", "driving", "loading", "repair")),
    TRUCK_CAPACITY_KG(Table.TRUCKS, 5, Format.INTEGER),
    TRUCK_FUEL_PCT(Table.TRUCKS, 6, Format.INTEGER),
    TRUCK_SEEN_AT(Table.TRUCKS, 7, Format.TIMESTAMP),

    CAPACITY_CARRIER_ID(Table.CAPACITY, 0, Format.INTEGER),
    CAPACITY_REGION(Table.CAPACITY, 1, Format.REGION),
    CAPACITY_FREE_KG(Table.CAPACITY, 2, Format.INTEGER),

    ARTIST_ID(Table.ARTISTS, 0, Format.INTEGER),
    ARTIST_NAME(Table.ARTISTS, 1, Format.numbered("Artist")),
    ARTIST_LABEL(Table.ARTISTS, 2, Format.INTEGER),
    ARTIST_COUNTRY(Table.ARTISTS, 3, Format.COUNTRY),

    TRACK_ID(Table.TRACKS, 0, Format.INTEGER),
    TRACK_ARTIST_ID(Table.TRACKS, 1, Format.INTEGER),
    TRACK_GENRE(Table.TRACKS, 2, Format.GENRE),
    TRACK_SECONDS(Table.TRACKS, 3, Format.INTEGER),
    TRACK_EXPLICIT(Table.TRACKS, 4, Format.BOOLEAN),
    TRACK_YEAR(Table.TRACKS, 5, Format.INTEGER),

    LISTENER_ID(Table.LISTENERS, 0, Format.INTEGER),
    LISTENER_COUNTRY(Table.LISTENERS, 1, Format.COUNTRY),
    LISTENER_PLAN(Table.LISTENERS, 2, Format.oneOf("free", "solo", "family", "student")),
    LISTENER_AGE(Table.LISTENERS, 3, Format.INTEGER),

    PAYMENT_ID(Table.PAYMENTS, 0, Format.INTEGER),
    PAYMENT_LISTENER_ID(Table.PAYMENTS, 1, Format.INTEGER),
    PAYMENT_CENTS(Table.PAYMENTS, 2, Format.INTEGER),
    PAYMENT_METHOD(Table.PAYMENTS, 3, Format.oneOf("card", "wallet", "carrier", "voucher")),
    PAYMENT_STATE(Table.PAYMENTS, 4, Format.oneOf("pending", "settled", "refused")),

    PLAY_ID(Table.PLAYS, 0, Format.INTEGER),
    PLAY_LISTENER_ID(Table.PLAYS, 1, Format.INTEGER),
    PLAY_TRACK_ID(Table.PLAYS, 2, Format.INTEGER),
    PLAY_DEVICE(Table.PLAYS, 3, Format.oneOf("phone", "desktop", "car", "speaker", "tv")),
    PLAY_COUNTRY(Table.PLAYS, 4, Format.COUNTRY),
    PLAY_STATE(Table.PLAYS, 5, Format.oneOf("playing", "finished", "skipped")),
    PLAY_SECONDS(Table.PLAYS, 6, Format.INTEGER),
    PLAY_STARTED_AT(Table.PLAYS, 7, Format.TIMESTAMP),

    RATING_ID(Table.RATINGS, 0, Format.INTEGER),
    RATING_LISTENER_ID(Table.RATINGS, 1, Format.INTEGER),
    RATING_TRACK_ID(Table.RATINGS, 2, Format.INTEGER),
    RATING_STARS(Table.RATINGS, 3, Format.INTEGER);

    /** What a column says of which part of a {@link Firm} its row is in. */
    enum Role {
        IDENTITY,
        REGION,
        OTHER
    }

    private static final Map<Table, List<Column>> BY_TABLE = Arrays.stream(values())
            .collect(Collectors.groupingBy(
                    Column::table, () -> new EnumMap<>(Table.class), Collectors.toUnmodifiableList()));

    private final Table table;
    private final int index;
    private final Format format;
    private final Role role;

    Column(Table table, int index, Format format) {
        this.table = table;
        this.index = index;
        this.format = format;
        this.role = name().matches(".*_(ID|NAME|DEPOT)")
                ? Role.IDENTITY
                : name().endsWith("_REGION") ? Role.REGION : Role.OTHER;
    }

    static List<Column> of(Table table) {
        return Objects.requireNonNull(BY_TABLE.get(table));
    }

    public Table table() {
        return table;
    }

    /** The column's place in a row of its table. */
    public int index() {
        return index;
    }

    public Format format() {
        return format;
    }

    Role role() {
        return role;
    }

    public String sqlName() {
        return name().substring(name().indexOf('_') + 1).toLowerCase(Locale.ROOT);
    }
}
