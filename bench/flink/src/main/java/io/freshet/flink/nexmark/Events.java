package io.freshet.flink.nexmark;

import io.freshet.dataflow.TableInput;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.beam.sdk.nexmark.NexmarkConfiguration;
import org.apache.beam.sdk.nexmark.model.Auction;
import org.apache.beam.sdk.nexmark.model.Bid;
import org.apache.beam.sdk.nexmark.model.Event;
import org.apache.beam.sdk.nexmark.model.Person;
import org.apache.beam.sdk.nexmark.sources.generator.Generator;
import org.apache.beam.sdk.nexmark.sources.generator.GeneratorConfig;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.joda.time.ReadableInstant;

/**
 * Events from Beam's generator with its default settings, as rows of the tables that a query reads. A column that it doesn't
 * read is NULL.
 */
final class Events {
    /** About the rows in one of Freshet's steps, which is also the size of Flink's mini-batches. */
    private static final int STEP = 50_000;

    /** A query that reads no bids has rows for a twelfth of the events, so it is given this many times more. */
    private static final int WITHOUT_BIDS = 12;

    private static final int EPOCH = GeneratorConfig.PROPORTION_DENOMINATOR;
    private static final long START = Instant.parse("2024-01-01T00:00:00Z").toEpochMilli();

    private final List<TableInput> inputs;

    /** For each step and input, the rows. */
    private final List<List<List<GenericRowData>>> steps;

    private final int eventsInStep;

    /** Enough events for about this many million rows. */
    Events(List<TableInput> inputs, int millions) {
        this.inputs = inputs;
        this.eventsInStep = STEP * (hasBids(inputs) ? 1 : WITHOUT_BIDS);
        int steps = millions * (1_000_000 / STEP);
        GeneratorConfig config =
                new GeneratorConfig(NexmarkConfiguration.DEFAULT, START, 0, (long) steps * eventsInStep, 0);
        this.steps = IntStream.range(0, steps)
                .parallel()
                .mapToObj(step -> generate(config, step))
                .toList();
    }

    private static boolean hasBids(List<TableInput> inputs) {
        return place(inputs, "bid") >= 0;
    }

    List<TableInput> inputs() {
        return inputs;
    }

    int steps() {
        return steps.size();
    }

    int warmUpSteps() {
        return steps() / 3;
    }

    long timedEvents() {
        return (long) (steps() - warmUpSteps()) * eventsInStep;
    }

    /** One of some equal shares of a table's rows in a step. */
    List<GenericRowData> rows(int step, String table, int share, int shares) {
        List<GenericRowData> rows = steps.get(step).get(place(inputs, table));
        return rows.subList(rows.size() * share / shares, rows.size() * (share + 1) / shares);
    }

    /** Each epoch starts with its person and auctions, so the bids needn't be made if nothing reads them. */
    private List<List<GenericRowData>> generate(GeneratorConfig config, int step) {
        List<List<GenericRowData>> rows = inputs.stream()
                .<List<GenericRowData>>map(_ -> new ArrayList<>())
                .toList();
        int wanted = hasBids(inputs) ? EPOCH : GeneratorConfig.PERSON_PROPORTION + GeneratorConfig.AUCTION_PROPORTION;
        for (long first = (long) step * eventsInStep; first < (step + 1L) * eventsInStep; first += EPOCH) {
            Generator generator = new Generator(config.copyWith(0, wanted, first));
            for (long number = first; generator.hasNext(); number++) {
                Event event = generator.nextEvent().event;
                int input = place(inputs, event.bid != null ? "bid" : event.newAuction != null ? "auction" : "person");
                if (input >= 0) {
                    rows.get(input)
                            .add(row(fields(event, number), inputs.get(input).columns()));
                }
            }
        }
        return rows;
    }

    private static List<Object> fields(Event event, long number) {
        Bid b = event.bid;
        Auction a = event.newAuction;
        Person p = event.newPerson;
        if (b != null) {
            return List.of(number, b.auction, b.bidder, b.price, b.dateTime, b.extra);
        }
        return a != null
                ? List.of(
                        a.id,
                        a.itemName,
                        a.description,
                        a.initialBid,
                        a.reserve,
                        a.dateTime,
                        a.expires,
                        a.seller,
                        a.category,
                        a.extra)
                : List.of(p.id, p.name, p.emailAddress, p.creditCard, p.city, p.state, p.dateTime, p.extra);
    }

    private static GenericRowData row(List<Object> fields, List<Integer> read) {
        GenericRowData row = new GenericRowData(fields.size());
        for (int column : read) {
            row.setField(
                    column,
                    switch (fields.get(column)) {
                        case String text -> StringData.fromBytes(text.getBytes(StandardCharsets.UTF_8));
                        case ReadableInstant time -> TimestampData.fromEpochMillis(time.getMillis());
                        case Object number -> number;
                    });
        }
        return row;
    }

    private static int place(List<TableInput> inputs, String table) {
        for (int i = 0; i < inputs.size(); i++) {
            if (inputs.get(i).table().name().equals(table)) {
                return i;
            }
        }
        return -1;
    }
}
