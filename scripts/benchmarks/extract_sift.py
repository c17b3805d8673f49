#!/usr/bin/python3
"""Extracts SIFT descriptors from images, as a benchmark data set for the l2 metric.

Writes vectors.npy, queries.npy, calibration_queries.npy (float32, 128 columns) and metric.txt. No
query is also a vector. Requires Debian's python3-opencv. The reference data set uses these images:

    apt-get download plasma-workspace-wallpapers mate-backgrounds ukui-wallpapers \\
        lomiri-wallpapers-16.04 lomiri-wallpapers-20.04
    for package in *.deb; do dpkg -x "$package" images; done
    scripts/benchmarks/extract_sift.py --images images --output sift
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cv2
import numpy as np
import numpy.typing as npt

DIMENSION = 128
CALIBRATION_QUERY_COUNT = 3_000
CONTRAST_THRESHOLD = 0.008
# SIFT needs about 250 bytes of memory per pixel.
MAX_SIDE_PIXELS = 4096
IMAGE_SUFFIXES = {".jpg", ".jpeg", ".png"}

Descriptors = npt.NDArray[np.uint8]


def find_images(directory: Path) -> list[Path]:
    return sorted(
        path
        for path in directory.rglob("*")
        if path.suffix.lower() in IMAGE_SUFFIXES and path.is_file() and not path.is_symlink()
    )


def extract_descriptors(path: Path) -> Descriptors:
    cv2.setNumThreads(1)
    image = cv2.imread(str(path), cv2.IMREAD_GRAYSCALE)
    if image is None:
        raise ValueError(f"{path} is not a readable image")
    scale = MAX_SIDE_PIXELS / max(image.shape)
    if scale < 1:
        image = cv2.resize(image, None, fx=scale, fy=scale, interpolation=cv2.INTER_AREA)
    sift = cv2.SIFT_create(contrastThreshold=CONTRAST_THRESHOLD)
    _, descriptors = sift.detectAndCompute(image, None)
    if descriptors is None:
        return np.empty((0, DIMENSION), np.uint8)
    # OpenCV returns integers from 0 to 255 as float32.
    return np.asarray(descriptors, np.uint8)


def remove_duplicates(descriptors: Descriptors) -> Descriptors:
    rows: Descriptors = np.unique(descriptors.view(f"V{DIMENSION}")).view(np.uint8)
    return rows.reshape(-1, DIMENSION)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--images", type=Path, required=True, help="searched recursively")
    parser.add_argument("--output", type=Path, required=True, help="the output directory")
    parser.add_argument("--query-count", type=int, default=100_000)
    parser.add_argument("--items", type=int, default=1_500_000, help="the maximum")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    paths = find_images(arguments.images)
    if not paths:
        sys.exit(f"{arguments.images} contains no JPEG or PNG image")
    with ProcessPoolExecutor(arguments.processes) as executor:
        descriptors = remove_duplicates(
            np.concatenate(list(executor.map(extract_descriptors, paths)))
        )
    row_counts = {
        "calibration_queries": CALIBRATION_QUERY_COUNT,
        "queries": arguments.query_count,
        "vectors": arguments.items,
    }
    if len(descriptors) <= CALIBRATION_QUERY_COUNT + arguments.query_count:
        sys.exit(f"{len(descriptors)} descriptors are too few for {arguments.query_count} queries")
    order = np.random.default_rng(arguments.seed).permutation(len(descriptors))
    arguments.output.mkdir(parents=True, exist_ok=True)
    (arguments.output / "metric.txt").write_text("l2\n")
    for name, row_count in row_counts.items():
        rows, order = order[:row_count], order[row_count:]
        np.save(arguments.output / f"{name}.npy", descriptors[rows].astype(np.float32))
        print(f"{name}.npy: {len(rows)} rows from {len(paths)} images")


if __name__ == "__main__":
    main()
