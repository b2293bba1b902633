package io.freshet.core.codec;

import static java.util.Objects.requireNonNull;

import io.freshet.core.Check;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An enum, or a sealed interface over records and enums: a tag, and then the record if it is one. The tag is the
 * case's {@link Tag}. Reading also takes the hash of its name, which format 2 wrote.
 */
final class ChoiceShape implements Shape {
    private static final int HASH_MASK = (1 << 28) - 1;

    private record Case(long tag, Shape body) {}

    /** A constant of an enum, of which the tag says all. */
    private record Constant(Object value) implements Shape {
        @Override
        public void write(@Nullable Object same, Output out) {}

        @Override
        public Object read(Input in) {
            return value;
        }
    }

    private final Class<?> type;
    /** Keyed by the record's class, or by the enum constant. */
    private final IdentityHashMap<Object, Case> byKey = new IdentityHashMap<>();

    private final Long2ObjectOpenHashMap<Case> byTag = new Long2ObjectOpenHashMap<>();

    ChoiceShape(Class<?> type) {
        this.type = type;
        addCases(type);
    }

    private void addCases(Class<?> choice) {
        if (choice.isEnum()) {
            for (Object constant : choice.getEnumConstants()) {
                String name = ((Enum<?>) constant).name();
                add(choice.getSimpleName() + "." + name, fieldOf(choice, name), constant, new Constant(constant));
            }
        } else if (choice.isRecord()) {
            add(choice.getSimpleName(), choice, choice, Shapes.of(choice));
        } else if (choice.isSealed()) {
            for (Class<?> subtype : choice.getPermittedSubclasses()) {
                addCases(subtype);
            }
        } else {
            throw new IllegalArgumentException("no encoding for " + choice.getName());
        }
    }

    private void add(String name, AnnotatedElement declared, Object key, Shape body) {
        Tag tag = Check.notNull(declared.getAnnotation(Tag.class), "the @Tag of " + name);
        long hashed = (tag.formerly().isEmpty() ? name : tag.formerly()).hashCode() & HASH_MASK;
        Case added = new Case(tag.value(), SinceShape.of(body, declared));
        if (byKey.put(key, added) == null) {
            Check.that(byTag.put(added.tag, added) == null, "two cases of %s share the tag of %s", type, name);
            Check.that(byTag.put(hashed, added) == null, "two cases of %s share the hash of %s", type, name);
        }
    }

    private static Field fieldOf(Class<?> enumeration, String constant) {
        try {
            return enumeration.getField(constant);
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void write(@Nullable Object value, Output out) {
        Object key = requireNonNull(value, type.getName()) instanceof Enum<?> ? value : value.getClass();
        Case found = requireNonNull(byKey.get(key));
        out.writeUnsigned(found.tag);
        found.body.write(value, out);
    }

    @Override
    public @Nullable Object read(Input in) {
        Case found = byTag.get(in.readUnsigned());
        if (found == null) {
            throw new CodecException("a kind of " + type.getSimpleName() + " that this version doesn't know");
        }
        return found.body.read(in);
    }
}
