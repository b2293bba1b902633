package io.freshet.core.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record: the number of its fields, and then each in order. The number is its version: a later one has more
 * fields, which may all be null. So missing fields read as null, and those that the reader doesn't know are skipped.
 */
final class RecordShape implements Shape {
    private final Class<?> type;
    private final MethodHandle constructor;
    private final MethodHandle[] accessors;
    /** Found on first use, since a record may contain itself. */
    private volatile Shape @Nullable [] fields;

    RecordShape(Class<?> type) {
        this.type = type;
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        accessors = new MethodHandle[components.length];
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            constructor = lookup.findConstructor(type, MethodType.methodType(void.class, types))
                    .asSpreader(Object[].class, types.length)
                    .asType(MethodType.methodType(Object.class, Object[].class));
            for (int i = 0; i < components.length; i++) {
                accessors[i] = lookup.unreflect(components[i].getAccessor()).asType(MethodType.genericMethodType(1));
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("no encoding for " + type.getName(), e);
        }
    }

    private Shape[] fields() {
        Shape[] known = fields;
        if (known == null) {
            known = Arrays.stream(type.getRecordComponents())
                    .map(component -> Shapes.of(component.getAnnotatedType()))
                    .toArray(Shape[]::new);
            fields = known;
        }
        return known;
    }

    @Override
    public void write(@Nullable Object value, Output out) {
        Shape[] shapes = fields();
        out.writeUnsigned(shapes.length);
        for (int i = 0; i < shapes.length; i++) {
            shapes[i].write(invoke(accessors[i], value), out);
        }
    }

    private @Nullable Object invoke(MethodHandle accessor, @Nullable Object value) {
        try {
            return (Object) accessor.invokeExact(value);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalArgumentException("can't read a field of " + type.getName(), e);
        }
    }

    @Override
    public Object read(Input in) {
        Shape[] shapes = fields();
        int written = in.readCount();
        in.enter();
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
        in.leave();
        return construct(values);
    }

    private Object construct(@Nullable Object[] values) {
        try {
            return (Object) constructor.invokeExact(values);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new CodecException("not a valid " + type.getSimpleName(), e);
        }
    }
}
