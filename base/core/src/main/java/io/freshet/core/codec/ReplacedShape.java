package io.freshet.core.codec;

import static java.util.Objects.requireNonNull;

import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Versions;
import java.lang.reflect.Constructor;
import org.jspecify.annotations.Nullable;

/** A record that {@link Replaces} another. The earlier form starts with its number of fields, so the later one starts with a zero. */
record ReplacedShape(
        Shape later, int since, Shape earlier, @Nullable Constructor<?> toEarlier) implements Shape {
    static Shape of(Shape shape, Class<?> type) {
        Replaces replaces = type.getAnnotation(Replaces.class);
        if (replaces == null) {
            return shape;
        }
        Class<?> form = replaces.value();
        Check.that(form.getRecordComponents().length > 0, "%s has no field", form);
        if (replaces.since() <= Versions.OF_THIS_BUILD.oldest()) {
            return new ReplacedShape(shape, replaces.since(), Shapes.of(form), null);
        }
        try {
            Constructor<?> toEarlier = form.getDeclaredConstructor(type);
            toEarlier.setAccessible(true);
            return new ReplacedShape(shape, replaces.since(), Shapes.of(form), toEarlier);
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(form.getName() + " can't be made from a " + type.getName(), e);
        }
    }

    @Override
    public void write(@Nullable Object value, Output out) {
        if (toEarlier == null || ClusterVersion.spoken() >= since) {
            out.writeUnsigned(0);
            later.write(value, out);
            return;
        }
        try {
            earlier.write(toEarlier.newInstance(value), out);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "this " + toEarlier.getParameterTypes()[0].getSimpleName()
                            + " can't be written before cluster version " + since,
                    e);
        }
    }

    @Override
    public @Nullable Object read(Input in) {
        return in.skipZero() ? later.read(in) : ((EarlierForm<?>) requireNonNull(earlier.read(in))).converted();
    }
}
