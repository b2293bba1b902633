package io.freshet.core.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record: the number of its fields, and then each in order. The number is its version: a later one has more
 * fields, which may all be null. So missing fields read as null, and those that the reader doesn't know are skipped.
 */
final class RecordShape implements Shape {
    private final Class<?> type;

    /** Found on first use, since a record may contain itself. Threads that race find equal ones. */
    private @Nullable Layout layout;

    private volatile @Nullable Constructor<?> constructor;

    private record Layout(Shape[] shapes, RecordCode.Fields fields) {}

    RecordShape(Class<?> type) {
        this.type = type;
    }

    private Layout layout() {
        Layout known = layout;
        if (known == null) {
            Shape[] shapes = Arrays.stream(type.getRecordComponents())
                    .map(component -> SinceShape.of(Shapes.of(component.getAnnotatedType()), component))
                    .toArray(Shape[]::new);
            known = new Layout(shapes, RecordCode.generate(type, shapes));
            layout = known;
        }
        return known;
    }

    @Override
    public void write(@Nullable Object value, Output out) {
        if (value == null) {
            throw new IllegalArgumentException("a " + type.getName() + " that isn't @Nullable is null");
        }
        Layout known = layout();
        out.writeUnsigned(known.shapes.length);
        known.fields.writer().accept(value, out);
    }

    @Override
    public Object read(Input in) {
        Layout known = layout();
        int written = in.readCount();
        in.enter();
        try {
            return written == known.shapes.length
                    ? known.fields.reader().apply(in)
                    : readOtherVersion(in, known.shapes, written);
        } catch (CodecException e) {
            throw e;
        } catch (RuntimeException | ReflectiveOperationException e) {
            throw new CodecException("not a valid " + type.getSimpleName(), e);
        } finally {
            in.leave();
        }
    }

    private Object readOtherVersion(Input in, Shape[] shapes, int written) throws ReflectiveOperationException {
        @Nullable Object[] values = new Object[shapes.length];
        for (int i = 0; i < shapes.length; i++) {
            if (i < written) {
                values[i] = shapes[i].read(in);
            } else if (!(shapes[i] instanceof Shapes.OrNull)) {
                throw new CodecException(type.getSimpleName() + " lacks a field");
            }
        }
        for (int unknown = shapes.length; unknown < written; unknown++) {
            Shapes.OrNull.skip(in);
        }
        Constructor<?> known = constructor;
        if (known == null) {
            known = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            known.setAccessible(true);
            constructor = known;
        }
        return known.newInstance(values);
    }
}
