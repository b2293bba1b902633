/** Streams to and from object storage that speaks S3's protocol. It knows nothing of backups. */
@NullMarked
package io.freshet.cli.bucket;

import org.jspecify.annotations.NullMarked;
