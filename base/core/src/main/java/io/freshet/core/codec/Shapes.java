package io.freshet.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the shape of a type: a scalar, an array, a collection, a record or a choice between cases. */
final class Shapes {
    private static final ClassValue<Shape> BY_CLASS = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return derive(type);
        }
    };

    private Shapes() {}

    static Shape of(Class<?> type) {
        return BY_CLASS.get(type);
    }

    static Shape of(AnnotatedType type) {
        Shape shape = type instanceof AnnotatedParameterizedType generic ? ofGeneric(generic) : ofPlain(type);
        return type.isAnnotationPresent(Nullable.class) ? new OrNull(shape) : shape;
    }

    private static Shape ofPlain(AnnotatedType type) {
        if (type.getType() instanceof Class<?> plain) {
            return of(plain);
        }
        throw new IllegalArgumentException("no encoding for " + type);
    }

    private static Shape ofGeneric(AnnotatedParameterizedType type) {
        Class<?> raw = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
        AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
        if (raw == List.class) {
            return collection(of(arguments[0]), ArrayList<@Nullable Object>::new, Collections::unmodifiableList);
        } else if (raw == Set.class) {
            return collection(of(arguments[0]), LinkedHashSet<@Nullable Object>::new, Collections::unmodifiableSet);
        } else if (raw == SortedSet.class) {
            return collection(of(arguments[0]), TreeSet<@Nullable Object>::new, Collections::unmodifiableSortedSet);
        } else if (raw == Map.class) {
            return map(of(arguments[0]), of(arguments[1]), LinkedHashMap::new);
        } else if (raw == SortedMap.class) {
            return map(of(arguments[0]), of(arguments[1]), TreeMap::new);
        }
        throw new IllegalArgumentException("no encoding for " + type);
    }

    private static Shape derive(Class<?> type) {
        if (type.isRecord()) {
            return ReplacedShape.of(new RecordShape(type), type);
        } else if (type.isEnum() || type.isSealed()) {
            return new ChoiceShape(type);
        }
        return switch (type.getName()) {
            case "long", "java.lang.Long" -> integer(value -> value);
            case "int", "java.lang.Integer" -> integer(Math::toIntExact);
            case "short", "java.lang.Short" -> integer(value -> (short) value);
            case "byte", "java.lang.Byte" -> integer(value -> (byte) value);
            case "boolean", "java.lang.Boolean" ->
                shape((Boolean value, Output out) -> out.writeUnsigned(value ? 1 : 0), in -> in.readUnsigned() != 0);
            case "double", "java.lang.Double" ->
                shape(
                        (Double value, Output out) -> out.writeUnsigned(Double.doubleToRawLongBits(value)),
                        in -> Double.longBitsToDouble(in.readUnsigned()));
            case "java.lang.String" ->
                shape(
                        (String value, Output out) -> out.writeBytes(value.getBytes(UTF_8)),
                        in -> new String(in.readBytes(), UTF_8));
            case "[B" -> shape((byte[] value, Output out) -> out.writeBytes(value), Input::readBytes);
            case "[J" -> shape(Shapes::writeLongs, Shapes::readLongs);
            case "[I" -> shape(Shapes::writeInts, Shapes::readInts);
            default -> throw new IllegalArgumentException("no encoding for " + type.getName());
        };
    }

    private static Shape integer(LongFunction<Number> narrow) {
        return shape(
                (Number value, Output out) -> out.writeSigned(value.longValue()), in -> narrow.apply(in.readSigned()));
    }

    private static void writeLongs(long[] values, Output out) {
        out.writeUnsigned(values.length);
        for (long value : values) {
            out.writeSigned(value);
        }
    }

    private static long[] readLongs(Input in) {
        long[] values = new long[in.readCount()];
        Arrays.setAll(values, _ -> in.readSigned());
        return values;
    }

    private static void writeInts(int[] values, Output out) {
        out.writeUnsigned(values.length);
        for (int value : values) {
            out.writeSigned(value);
        }
    }

    private static int[] readInts(Input in) {
        int[] values = new int[in.readCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = Math.toIntExact(in.readSigned());
        }
        return values;
    }

    private static <C extends Collection<@Nullable Object>> Shape collection(
            Shape element, Supplier<C> create, Function<C, Collection<@Nullable Object>> freeze) {
        return shape(
                (Collection<@Nullable Object> values, Output out) -> {
                    out.writeUnsigned(values.size());
                    for (Object value : values) {
                        element.write(value, out);
                    }
                },
                in -> {
                    C values = create.get();
                    for (int left = in.readCount(); left > 0; left--) {
                        values.add(element.read(in));
                    }
                    return freeze.apply(values);
                });
    }

    private static Shape map(Shape key, Shape value, Supplier<Map<Object, @Nullable Object>> create) {
        return shape(
                (Map<Object, @Nullable Object> entries, Output out) -> {
                    out.writeUnsigned(entries.size());
                    entries.forEach((k, v) -> {
                        key.write(k, out);
                        value.write(v, out);
                    });
                },
                in -> {
                    Map<Object, @Nullable Object> entries = create.get();
                    for (int left = in.readCount(); left > 0; left--) {
                        entries.put(requireNonNull(key.read(in)), value.read(in));
                    }
                    return entries;
                });
    }

    private static <T> Shape shape(BiConsumer<T, Output> writer, Function<Input, T> reader) {
        return new Plain<>(writer, reader);
    }

    /** A record, since the compiler takes a constant record's fields for constants too. */
    private record Plain<T>(BiConsumer<T, Output> writer, Function<Input, T> reader) implements Shape {
        @Override
        @SuppressWarnings("unchecked") // A shape is only ever given values of the type that it was derived from.
        public void write(@Nullable Object value, Output out) {
            writer.accept((T) requireNonNull(value, "a field that isn't @Nullable is null"), out);
        }

        @Override
        public Object read(Input in) {
            return reader.apply(in);
        }
    }

    /**
     * 0 for null, or else two more than the value's length and then the value, so that a reader that doesn't know the field
     * can skip it. Format 2 wrote 1 and no length.
     */
    record OrNull(Shape present) implements Shape {
        private static final int NULL = 0;
        private static final int UNMEASURED = 1;
        private static final int MEASURED = 2;

        static void skip(Input in) {
            long mark = in.readUnsigned();
            if (mark == UNMEASURED) {
                throw new CodecException("a field that this version doesn't know has no length");
            }
            in.skip(mark == NULL ? 0 : mark - MEASURED);
        }

        @Override
        public void write(@Nullable Object value, Output out) {
            int mark = out.position();
            out.writeUnsigned(NULL);
            if (value != null) {
                present.write(value, out);
                out.replaceByte(mark, out.position() - mark - 1L + MEASURED);
            }
        }

        @Override
        public @Nullable Object read(Input in) {
            return in.readUnsigned() == NULL ? null : present.read(in);
        }
    }
}
