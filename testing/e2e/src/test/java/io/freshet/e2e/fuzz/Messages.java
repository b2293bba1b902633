package io.freshet.e2e.fuzz;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.CodecException;
import io.freshet.runtime.net.Protocol;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Every message between nodes and every stored record. It finds their types in the product's fields of type
 * {@link Protocol} and {@link Codec}, so a new one is covered without being named here.
 */
final class Messages implements Target {
    private static final int SAMPLES_PER_TYPE = 30;
    private static final int MAX_DEPTH = 8;
    private static final int TRIES = 3;

    private final Random random = new Random(1);
    private final List<Class<?>> types = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("io.freshet").stream()
                    .flatMap(owner -> owner.getFields().stream())
                    .filter(field -> field.getRawType().isEquivalentTo(Protocol.class)
                            || field.getRawType().isEquivalentTo(Codec.class))
                    .flatMap(field -> field.reflect().getGenericType() instanceof ParameterizedType generic
                            ? Stream.of(generic.getActualTypeArguments())
                            : Stream.empty())
                    .<Class<?>>mapMulti((type, found) -> {
                        if (type instanceof Class<?> plain) {
                            found.accept(plain);
                        }
                    })
                    .distinct()
                    .sorted(Comparator.comparing(Class::getName))
                    .toList();

    @Override
    public List<byte[]> samples() {
        List<byte[]> samples = new ArrayList<>();
        for (Class<?> type : types) {
            for (int i = 0; i < SAMPLES_PER_TYPE; i++) {
                make(type, 0)
                        .ifPresent(value -> samples.add(Target.choosing(types.indexOf(type), encode(type, value))));
            }
        }
        return samples;
    }

    @Override
    public boolean accepts(byte[] input) {
        Class<?> type = Target.chosen(types, input);
        try {
            // A node may pass on what it has decoded, so that must not fail either.
            return encode(type, Codec.of(type).decode(Target.rest(input))).length > 0;
        } catch (CodecException e) {
            return false;
        }
    }

    private static <T> byte[] encode(Class<T> type, Object value) {
        return Codec.of(type).encode(type.cast(value));
    }

    /** A random value, or none if the constructors refused what was tried. */
    private Optional<Object> make(Type type, int depth) {
        if (type instanceof ParameterizedType generic) {
            return Optional.of(
                    collection((Class<?>) generic.getRawType(), generic.getActualTypeArguments(), depth + 1));
        }
        Class<?> plain = (Class<?>) type;
        if (plain.isEnum()) {
            return Optional.of(anyOf(plain.getEnumConstants()));
        }
        if (plain.isSealed()) {
            return make(anyOf(plain.getPermittedSubclasses()), depth);
        }
        Optional<Object> made = plain.isRecord() ? Optional.empty() : Optional.of(scalar(plain));
        for (int i = 0; made.isEmpty() && depth < MAX_DEPTH && i < TRIES; i++) {
            made = record(plain, depth + 1);
        }
        return made;
    }

    private Optional<Object> record(Class<?> type, int depth) {
        List<Object> fields = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            Optional<Object> field = make(component.getGenericType(), depth);
            if (field.isEmpty()) {
                return field;
            }
            fields.add(field.get());
        }
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return Optional.of(constructor.newInstance(fields.toArray()));
        } catch (ReflectiveOperationException refused) {
            return Optional.empty();
        }
    }

    private Object collection(Class<?> kind, Type[] arguments, int depth) {
        List<Object> one =
                random.nextBoolean() ? make(arguments[0], depth).stream().toList() : List.of();
        if (Map.class.isAssignableFrom(kind)) {
            Map<Object, Object> map = kind == Map.class ? new HashMap<>() : new TreeMap<>();
            one.forEach(key -> make(arguments[1], depth).ifPresent(value -> map.put(key, value)));
            return map;
        }
        return kind == List.class ? one : kind == Set.class ? Set.copyOf(one) : new TreeSet<>(one);
    }

    private Object scalar(Class<?> type) {
        int small = random.nextInt(3);
        return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
            case "string" -> "name" + small;
            case "boolean" -> small == 0;
            case "long" -> (long) small;
            case "int", "integer" -> small;
            case "short" -> (short) small;
            case "byte" -> (byte) small;
            case "double" -> (double) small;
            default -> Array.newInstance(type.componentType(), small);
        };
    }

    private <T> T anyOf(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
