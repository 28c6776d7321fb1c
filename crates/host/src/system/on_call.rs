//! A queue of jobs that has a thread, [`Apart`], only while there are some.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::apart::Apart;

/// So that a burst of jobs needs only one thread.
const LINGER: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(100);

/// Its jobs are done in order, and none is lost.
pub struct OnCall<T: Send + 'static> {
    jobs: Sender<T>,
    post: Arc<Post<T>>,
}

type Work<T> = Box<dyn FnMut(T, &Receiver<T>) + Send>;

struct Post<T> {
    apart: Apart,
    name: &'static str,
    /// A thread runs, or has been ordered. Never held during work.
    is_staffed: Mutex<bool>,
    desk: Mutex<(Receiver<T>, Work<T>)>,
}

/// An order for a thread. If the system refuses that, this is dropped, and orders another.
struct Summons<T: Send + 'static>(Option<Arc<Post<T>>>);

impl<T: Send> OnCall<T> {
    /// `work` gets a job, and the queue of the later ones. It may keep no descriptor between calls.
    pub fn new(
        apart: &Apart,
        name: &'static str,
        work: impl FnMut(T, &Receiver<T>) + Send + 'static,
    ) -> OnCall<T> {
        let (jobs, queue) = mpsc::channel();
        let desk = Mutex::new((queue, Box::new(work) as Work<T>));
        let post = Post { apart: apart.clone(), name, is_staffed: Mutex::new(false), desk };
        OnCall { jobs, post: Arc::new(post) }
    }

    /// It does not wait, not even for a thread to start.
    pub fn send(&self, job: T) {
        self.jobs.send(job).expect("the post holds the queue");
        if !std::mem::replace(&mut *lock(&self.post.is_staffed), true) {
            self.post.summon();
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with it")
}

impl<T: Send + 'static> Post<T> {
    fn summon(self: &Arc<Self>) {
        let summons = Summons(Some(self.clone()));
        let _a_refusal_drops_it = self.apart.spawn(self.name, move || summons.answer());
    }

    fn next_job(&self, queue: &Receiver<T>) -> Option<T> {
        queue.recv_timeout(LINGER).ok().or_else(|| {
            let mut is_staffed = lock(&self.is_staffed);
            let job = queue.try_recv().ok();
            *is_staffed = job.is_some();
            job
        })
    }
}

impl<T: Send> Summons<T> {
    fn answer(mut self) {
        let post = self.0.take().expect("it is answered once");
        let (queue, work) = &mut *lock(&post.desk);
        while let Some(job) = post.next_job(queue) {
            work(job, queue);
        }
    }
}

impl<T: Send> Drop for Summons<T> {
    fn drop(&mut self) {
        if let Some(post) = self.0.take() {
            std::thread::sleep(RETRY);
            post.summon();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_are_done_in_order_although_threads_are_refused_and_end() {
        let ((orders, ordered), (report, done)) = (mpsc::channel(), mpsc::channel());
        let jobs = OnCall::new(&Apart(orders), "test", move |job, _| report.send(job).unwrap());
        for pair in [[1, 2], [3, 4]] {
            pair.into_iter().for_each(|job| jobs.send(job));
            drop(ordered.try_recv().unwrap());
            std::thread::spawn(ordered.try_recv().unwrap().1).join().unwrap();
            assert!(ordered.try_recv().is_err());
            assert_eq!(Vec::from_iter(done.try_iter()), pair);
        }
    }
}
