#!/usr/bin/python3
"""Embeds the paragraphs of text files by latent semantic analysis, as a data set for cosine.

Writes vectors.npy, queries.npy, calibration_queries.npy (float32) and metric.txt. No query is also
a vector. Requires scikit-learn. The reference data set uses these dictionaries:

    apt-get download dict-gcide dict-wn dict-foldoc
    for package in *.deb; do dpkg -x "$package" dictionaries; done
    scripts/benchmarks/embed_text.py --output text dictionaries/usr/share/dictd/*.dict.dz
"""

import argparse
import gzip
import re
from pathlib import Path

import numpy as np
from sklearn.decomposition import TruncatedSVD
from sklearn.feature_extraction.text import TfidfVectorizer

CALIBRATION_QUERY_COUNT = 3_000
MIN_WORD_COUNT = 4


def read_paragraphs(paths: list[Path]) -> list[str]:
    """Returns the distinct paragraphs. An empty or an unindented line starts one."""
    paragraphs: set[str] = set()
    for path in paths:
        text = gzip.decompress(path.read_bytes()).decode(errors="replace")
        paragraphs.update(re.split(r"\n\s*\n|\n(?=\S)", text))
    return sorted(paragraphs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="text, compressed by gzip or dictzip")
    parser.add_argument("--output", type=Path, required=True, help="the output directory")
    parser.add_argument("--dimension", type=int, default=384)
    parser.add_argument("--query-count", type=int, default=10_000)
    arguments = parser.parse_args()
    vectorizer = TfidfVectorizer(
        min_df=3, max_df=0.05, sublinear_tf=True, stop_words="english", dtype=np.float32
    )
    weights = vectorizer.fit_transform(read_paragraphs(arguments.files))
    weights = weights[np.diff(weights.indptr) >= MIN_WORD_COUNT]
    embeddings = TruncatedSVD(arguments.dimension, random_state=1).fit_transform(weights)
    calibration_queries, queries, vectors = np.split(
        np.random.default_rng(1).permutation(embeddings),
        [CALIBRATION_QUERY_COUNT, CALIBRATION_QUERY_COUNT + arguments.query_count],
    )
    arguments.output.mkdir(parents=True, exist_ok=True)
    np.save(arguments.output / "vectors.npy", vectors)
    np.save(arguments.output / "calibration_queries.npy", calibration_queries)
    np.save(arguments.output / "queries.npy", queries)
    (arguments.output / "metric.txt").write_text("cosine\n")
    print(f"{len(vectors)} vectors of dimension {arguments.dimension}")


if __name__ == "__main__":
    main()
