package io.freshet.expr;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.expr.value.ValueType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Seeded draws from {@code samples/TYPE.txt}, which list one spelling a line between angle brackets, valid or not, and
 * from random values. {@code -Dfreshet.seed} and {@code -Dfreshet.rounds} choose other and longer runs.
 */
final class Samples {
    static final long SEED = Long.getLong("freshet.seed", 1);
    static final int ROUNDS = Integer.getInteger("freshet.rounds", 1);
    static final List<SqlType> TYPES = Stream.concat(
                    Arrays.stream(TypeKind.values())
                            .filter(kind -> kind.isComplete() && kind != TypeKind.UNKNOWN && kind != TypeKind.CITEXT)
                            .map(SqlType::of),
                    Stream.of(SqlType.INT4, SqlType.NUMERIC, SqlType.TEXT, SqlType.TIMESTAMP)
                            .map(SqlType::array))
            .toList();

    private static final Map<SqlType, List<String>> VALID = new ConcurrentHashMap<>();

    final SplittableRandom random = new SplittableRandom(SEED);

    static List<String> spellings(SqlType type) {
        return lines(
                type.isArray()
                        ? type.elementType().kind().catalogName() + "-array"
                        : type.kind().catalogName());
    }

    static List<String> lines(String name) {
        try (InputStream in = Samples.class.getResourceAsStream("/samples/" + name + ".txt")) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .map(l -> l.substring(1, l.length() - 1))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<String> valid(SqlType type) {
        return VALID.computeIfAbsent(
                type,
                _ -> spellings(type).stream().filter(text -> parses(type, text)).toList());
    }

    static boolean parses(SqlType type, String text) {
        try {
            ValueType.of(type).parse(text);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** A value that is now and then NULL, and is mostly read from a column. */
    Term term(SqlType type) {
        Term literal = Term.literal(random.nextInt(15) == 0 ? null : text(type), type);
        return random.nextInt(4) == 0 ? literal : literal.asColumn();
    }

    String text(SqlType type) {
        if (random.nextBoolean()) {
            return pick(valid(type));
        }
        return switch (type.kind()) {
            case INT4 -> Integer.toString(random.nextInt(-6, 40));
            case INT8 -> Long.toString(random.nextLong() >> random.nextInt(64));
            case NUMERIC ->
                BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(12))
                        .toString();
            case FLOAT4 -> Float.toString((float) magnitude());
            case FLOAT8 -> Double.toString(magnitude());
            case DATE -> instant().toLocalDate().toString();
            case TIME -> instant().toLocalTime().toString();
            case TIMESTAMP, TIMESTAMPTZ -> instant().toString();
            case INTERVAL ->
                "%d mons %d days %d us"
                        .formatted(
                                random.nextInt(-30, 30) * random.nextInt(2),
                                random.nextInt(-70, 70),
                                random.nextLong() >> 25);
            case POINT, BOX, POLYGON, CIRCLE -> shape(type.kind());
            default -> pick(valid(type));
        };
    }

    /** Its numbers are mostly on a small grid, or about the tolerance away from it. */
    String shape(TypeKind kind) {
        int numbers = switch (kind) {
            case POINT -> 2;
            case CIRCLE -> 3;
            case BOX -> 4;
            default -> 2 * random.nextInt(1, 7);
        };
        double blur = pick(List.of(0.0, 0.0, 2e-6, 1.0));
        return Stream.generate(() -> Double.toString(random.nextInt(5) + blur * random.nextDouble()))
                .limit(numbers)
                .collect(Collectors.joining(","));
    }

    private double magnitude() {
        return random.nextGaussian() * Math.pow(10, random.nextInt(-6, 20));
    }

    private LocalDateTime instant() {
        return LocalDateTime.of(1975, 1, 1, 0, 0).plus(random.nextLong(60 * 365 * MICROS_PER_DAY), ChronoUnit.MICROS);
    }
}
