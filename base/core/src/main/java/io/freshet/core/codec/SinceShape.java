package io.freshet.core.codec;

import io.freshet.core.ClusterVersion;
import java.lang.reflect.AnnotatedElement;
import org.jspecify.annotations.Nullable;

/** A case or a field that has a {@link Since}. */
record SinceShape(Shape shape, int since, AnnotatedElement declared) implements Shape {
    static Shape of(Shape shape, AnnotatedElement declared) {
        Since since = declared.getAnnotation(Since.class);
        if (since == null) {
            return shape;
        }
        return shape instanceof Shapes.OrNull(Shape present)
                ? new Shapes.OrNull(of(present, declared))
                : new SinceShape(shape, since.value(), declared);
    }

    @Override
    public void write(@Nullable Object value, Output out) {
        if (ClusterVersion.spoken() < since) {
            throw new IllegalStateException(declared + " can't be written before cluster version " + since);
        }
        shape.write(value, out);
    }

    @Override
    public @Nullable Object read(Input in) {
        return shape.read(in);
    }
}
