//! What a compute process answers on its port for monitoring. It asks each of its nodes.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use tenure_front::{Front, metrics};
use tenure_host::monitoring::{self, Monitored};
use tenure_host::{Listener, Mailbox, Postbox, timeout};

const PATIENCE: Duration = Duration::from_secs(2);
const NO_POOL: &str = "waiting for the pool";
const SILENT_THREAD: &str = "a thread is not answering";

/// Its argument is an error while the node waits for its pool.
pub type Question = Box<dyn FnOnce(Result<&Front, &'static str>) + Send>;

pub async fn serve(listener: Listener, nodes: Vec<Postbox<Question>>) {
    monitoring::serve(listener, Subject(nodes.into())).await;
}

pub async fn answer_questions(questions: Mailbox<Question>, front: Rc<OnceCell<Rc<Front>>>) {
    let mut batch = Vec::new();
    loop {
        questions.receive(&mut batch).await;
        batch.drain(..).for_each(|question| question(front.get().map(Rc::as_ref).ok_or(NO_POOL)));
    }
}

#[derive(Clone)]
struct Subject(Rc<[Postbox<Question>]>);

impl Subject {
    async fn ask<T: Send + 'static>(
        &self,
        question: fn(Result<&Front, &'static str>) -> Result<T, &'static str>,
    ) -> Result<Vec<T>, &'static str> {
        let (mailbox, mut answers) = (Mailbox::default(), Vec::new());
        for node in self.0.iter() {
            let sender = mailbox.postbox();
            let question: Question = Box::new(move |front| sender.send([question(front)]));
            node.send([question]);
        }
        let collect = async {
            while answers.len() < self.0.len() {
                mailbox.receive(&mut answers).await;
            }
        };
        timeout(PATIENCE, collect).await.ok_or(SILENT_THREAD)?;
        answers.into_iter().collect()
    }
}

impl Monitored for Subject {
    async fn metrics(&self) -> Result<String, &'static str> {
        self.ask(|front| front.map(metrics::report)).await.map(metrics::exposition)
    }

    /// Waiting for the pool is healthy.
    async fn health(&self) -> Result<(), &'static str> {
        self.ask(|_| Ok(())).await.map(drop)
    }

    async fn readiness(&self) -> Result<(), &'static str> {
        self.ask(|front| front?.readiness()).await.map(drop)
    }
}
