package io.freshet.e2e;

import io.freshet.core.codec.Replaces;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes types as the codec lays them out: a record by its fields' types, and a choice by {@code TAG=TYPE} for each case. */
final class StoredShapes {
    private static final String PREFIX = "io.freshet.";

    private final Map<String, List<String>> parts = new TreeMap<>();

    private final int version;

    private StoredShapes(int version) {
        this.version = version;
    }

    /** Prints a file for {@link ReleasedShapesTest}, given the names of the stored types. */
    static void main(String[] roots) throws ClassNotFoundException {
        of(List.of(roots)).forEach((name, own) -> System.out.println((name + " " + String.join(" ", own)).strip()));
    }

    /** These types, and all that they are made of. */
    static Map<String, List<String>> of(List<String> roots) throws ClassNotFoundException {
        return of(roots, Integer.MAX_VALUE);
    }

    /** The same, without the types, the cases and the optional last fields that came after a cluster version. */
    static Map<String, List<String>> of(List<String> roots, int version) throws ClassNotFoundException {
        StoredShapes shapes = new StoredShapes(version);
        for (String root : roots) {
            Class<?> type = Class.forName(PREFIX + root, false, StoredShapes.class.getClassLoader());
            if (!isAfter(type, version)) {
                var _ = shapes.nameOf(type);
            }
        }
        return shapes.parts;
    }

    private String nameOf(AnnotatedType type) {
        String mark = type.isAnnotationPresent(Nullable.class) ? "?," : "";
        if (type instanceof AnnotatedParameterizedType generic) {
            Class<?> raw = (Class<?>) ((ParameterizedType) generic.getType()).getRawType();
            return Stream.of(generic.getAnnotatedActualTypeArguments())
                    .map(this::nameOf)
                    .collect(Collectors.joining(",", mark + raw.getSimpleName() + ",", ""));
        }
        return mark + nameOf((Class<?>) type.getType());
    }

    private String nameOf(Class<?> type) {
        if (!type.isRecord() && !type.isEnum() && !type.isSealed()) {
            return type.getSimpleName();
        }
        Replaces replaces = type.getAnnotation(Replaces.class);
        if (replaces != null) {
            // Every version reads the earlier form.
            String earlier = nameOf(replaces.value());
            if (version < replaces.since()) {
                return earlier;
            }
        }
        String name = type.getName().replace(PREFIX, "");
        if (parts.putIfAbsent(name, List.of()) == null) {
            Stream<String> own = type.isRecord()
                    ? fieldsOf(type, version).stream().map(field -> nameOf(field.getAnnotatedType()))
                    : casesOf(type);
            parts.put(name, own.toList());
        }
        return name;
    }

    static List<RecordComponent> fieldsOf(Class<?> type, int version) {
        return List.of(type.getRecordComponents()).reversed().stream()
                .dropWhile(field ->
                        isAfter(field, version) && field.getAnnotatedType().isAnnotationPresent(Nullable.class))
                .toList()
                .reversed();
    }

    private static boolean isAfter(AnnotatedElement part, int version) {
        return part.isAnnotationPresent(Since.class)
                && part.getAnnotation(Since.class).value() > version;
    }

    private Stream<String> casesOf(Class<?> type) {
        if (type.isRecord() && isAfter(type, version)) {
            return Stream.empty();
        }
        if (type.isEnum()) {
            return Stream.of(type.getFields())
                    .filter(constant -> constant.isEnumConstant() && !isAfter(constant, version))
                    .map(constant -> constant.getAnnotation(Tag.class).value() + "=" + constant.getName());
        }
        return type.isRecord()
                ? Stream.of(type.getAnnotation(Tag.class).value() + "=" + nameOf(type))
                : Stream.of(type.getPermittedSubclasses()).flatMap(this::casesOf);
    }
}
