package io.freshet.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The cluster version that brought a stored type, a case, or a {@code @Nullable} last field. Until the process speaks it, the codec refuses to write
 * the case, or anything but null in the field: an earlier build would fail on the one, and lose the other.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
    int value();
}
