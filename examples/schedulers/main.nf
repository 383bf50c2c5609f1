// Joins two tables on a Slurm cluster. Each worker is a job of its own.
//
//     lockstep gen --out data --variants 1000000 --samples 100000
//     nextflow run main.nf

params.variants = 'data/variants'
params.samples = 'data/samples'
params.out = 'annotated'
params.launcher = 'srun --ntasks=1 --cpus-per-task=2 --mem=8G --time=61'

process ANNOTATE {
    executor 'local'
    // Lockstep knows whether its inputs have changed, and reports a finished job at once.
    cache false
    // Status 2 is a refusal, which would only be repeated.
    errorStrategy { task.exitStatus == 2 ? 'terminate' : 'retry' }
    maxRetries 2

    // Each try has a directory of its own. So these are absolute paths and not staged files, and a retry resumes.
    input:
    val variants
    val samples
    val out

    output:
    val out

    script:
    """
    lockstep join --left '${variants}' --right '${samples}' --on sample_id --out '${out}' \\
        --workers 4 --memory 8GiB --lifetime 1h --launcher '${params.launcher}'
    """
}

workflow {
    ANNOTATE(file(params.variants).toUriString(), file(params.samples).toUriString(), file(params.out).toUriString()).view()
}
