// Prints the rate at which all cores read memory: cc -O3 -march=native -fopenmp bandwidth.c && ./a.out
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

int main(void) {
  const long word_count = 1L << 31;
  long *words = aligned_alloc(1 << 21, word_count * sizeof(long));
  madvise(words, word_count * sizeof(long), MADV_HUGEPAGE);
#pragma omp parallel for
  for (long index = 0; index < word_count; index++) words[index] = index;
  long sum = 0;
  double start_seconds = omp_get_wtime();
  for (int round = 0; round < 10; round++) {
#pragma omp parallel for reduction(^ : sum)
    for (long index = 0; index < word_count; index++) sum ^= words[index] + round;
  }
  printf("memory GB/s %.0f\n", 10 * word_count * sizeof(long) / (omp_get_wtime() - start_seconds) / 1e9);
  return sum == 1;
}
