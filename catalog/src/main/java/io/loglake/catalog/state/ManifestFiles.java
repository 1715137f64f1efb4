package io.loglake.catalog.state;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The live files of a table's manifests that overlap one bucket range. Query nodes list a shard's
 * files at every commit, while few commits change a manifest.
 *
 * @param manifests the map of the table version that was listed
 */
record ManifestFiles(
    Map<String, ManifestReference> manifests,
    Map<ManifestReference, List<DataFile>> filesByManifest,
    List<DataFile> files) {
  static final ManifestFiles EMPTY = new ManifestFiles(Map.of(), Map.of(), List.of());

  /** Returns the listing of {@code newManifests}, and reads only those that have changed. */
  @SuppressWarnings("ReferenceEquality") // Table versions share the map until a manifest changes.
  ManifestFiles updateFiles(
      Map<String, ManifestReference> newManifests, BucketRange buckets, ManifestStore store) {
    if (newManifests == manifests) {
      return this;
    }
    List<ManifestReference> overlapping =
        newManifests.values().stream()
            .filter(manifest -> manifest.buckets().overlaps(buckets))
            .toList();
    Map<ManifestReference, List<DataFile>> known = new HashMap<>(filesByManifest);
    known.keySet().retainAll(Set.copyOf(overlapping));
    store.readManifests(
        overlapping.stream().filter(manifest -> !known.containsKey(manifest)).toList(),
        (manifest, entries) -> {
          List<DataFile> selected = new ArrayList<>();
          manifest.visitLiveFiles(entries, buckets, TimeRange.ALL, selected::add);
          known.put(manifest, List.copyOf(selected));
        });
    return new ManifestFiles(
        newManifests, known, overlapping.stream().map(known::get).flatMap(List::stream).toList());
  }
}
